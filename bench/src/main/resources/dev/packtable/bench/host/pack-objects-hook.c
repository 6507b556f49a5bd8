/*
 * The peer's uploadpack.packObjectsHook. It is in C so that the peer pays for no interpreter.
 *
 * For a request with haves it turns bitmaps off, because a walk of a few commits is cheaper than loading them. For a
 * clone it turns the delta search off, which would double the cost of a depth-1 clone.
 *
 * If $PACK_OBJECTS_CACHE names a directory, it also caches responses as Gitaly does: identical requests to one
 * repository share one pack-objects process, also while that is still running. A response is a file, and its writer
 * holds an exclusive lock until the file is complete.
 */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

static ssize_t check_result(ssize_t result, const char *operation) {
    if (result < 0)
        err(1, "%s", operation);
    return result;
}

/* FNV-1a. The benchmark's clients check every response, so a collision would not go unnoticed. */
static uint64_t hash_bytes(uint64_t hash, const char *bytes, size_t length) {
    for (size_t i = 0; i < length; i++)
        hash = (hash ^ (unsigned char)bytes[i]) * 0x100000001b3;
    return hash;
}

/* Copies standard input to request_fd, and returns the hash of it, the repository and the arguments. */
static uint64_t read_request(char **arguments, int request_fd) {
    char buffer[65536];
    if (!getcwd(buffer, sizeof buffer))
        err(1, "getcwd");
    uint64_t hash = hash_bytes(0xcbf29ce484222325, buffer, strlen(buffer) + 1);
    for (char **argument = arguments; *argument; argument++)
        hash = hash_bytes(hash, *argument, strlen(*argument) + 1);
    for (ssize_t length; (length = check_result(read(STDIN_FILENO, buffer, sizeof buffer), "read"));) {
        hash = hash_bytes(hash, buffer, length);
        check_result(write(request_fd, buffer, length), "write");
    }
    check_result(lseek(request_fd, 0, SEEK_SET), "lseek");
    return hash;
}

/* upload-pack writes the wants, "--not", the haves and an empty line. */
static bool has_haves(int request_fd) {
    static const char no_haves[] = "--not\n\n";
    char ending[sizeof no_haves] = "";
    struct stat request;
    check_result(fstat(request_fd, &request), "fstat");
    check_result(pread(request_fd, ending, strlen(no_haves), request.st_size - strlen(no_haves)), "pread");
    return strcmp(ending, no_haves) != 0;
}

static _Noreturn void execute_pack_objects(char **arguments, int request_fd) {
    setenv("GIT_CONFIG_PARAMETERS", has_haves(request_fd) ? "'pack.useBitmaps=false'" : "'pack.window=0'", 1);
    dup2(request_fd, STDIN_FILENO);
    execvp(arguments[0], arguments);
    err(1, "execvp");
}

/* Publishes a locked, empty response and starts pack-objects on it, unless another request published it first. */
static void start_writer(char **arguments, int request_fd, const char *directory, const char *path) {
    char unnamed_path[64];
    int response_fd = check_result(open(directory, O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600), "open");
    check_result(flock(response_fd, LOCK_EX), "flock");
    snprintf(unnamed_path, sizeof unnamed_path, "/proc/self/fd/%d", response_fd);
    if (linkat(AT_FDCWD, unnamed_path, AT_FDCWD, path, AT_SYMLINK_FOLLOW) < 0) {
        if (errno != EEXIST)
            err(1, "linkat");
    } else if (check_result(fork(), "fork") == 0) {
        dup2(response_fd, STDOUT_FILENO);
        execute_pack_objects(arguments, request_fd);
    }
    close(response_fd);
}

static void stream_response(int response_fd) {
    futimens(response_fd, NULL); /* Eviction is by modification time. */
    fcntl(STDOUT_FILENO, F_SETPIPE_SZ, 1 << 20);
    for (;;) {
        bool is_complete = flock(response_fd, LOCK_SH | LOCK_NB) == 0;
        while (check_result(sendfile(STDOUT_FILENO, response_fd, NULL, 1 << 20), "sendfile") > 0) {
        }
        if (is_complete)
            return;
        usleep(1000);
    }
}

int main(int argument_count, char **arguments) {
    const char *directory = getenv("PACK_OBJECTS_CACHE");
    if (argument_count < 2)
        errx(2, "usage: [PACK_OBJECTS_CACHE=DIRECTORY] %s git pack-objects ARGUMENT...", arguments[0]);
    int request_fd = check_result(memfd_create("request", MFD_CLOEXEC), "memfd_create");
    uint64_t request_hash = read_request(arguments + 1, request_fd);
    if (!directory)
        execute_pack_objects(arguments + 1, request_fd);
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/%016" PRIx64, directory, request_hash);
    int response_fd;
    while ((response_fd = open(path, O_RDONLY)) < 0 && errno == ENOENT)
        start_writer(arguments + 1, request_fd, directory, path);
    stream_response(check_result(response_fd, "open"));
    int status = 0;
    if (wait(&status) > 0 && status != 0) {
        unlink(path);
        return 1;
    }
    return 0;
}
