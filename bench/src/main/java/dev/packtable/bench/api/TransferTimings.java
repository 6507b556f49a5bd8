package dev.packtable.bench.api;

import static dev.packtable.bench.api.ApiTestbed.SOURCE_NAME;
import static dev.packtable.bench.api.ApiTestbed.createGit;
import static dev.packtable.bench.api.TimingTable.printHeader;
import static dev.packtable.bench.api.TimingTable.printRow;
import static dev.packtable.bench.api.TimingTable.timeCommand;

import dev.packtable.testkit.client.Endpoint;
import dev.packtable.testkit.cluster.SshIdentity;
import dev.packtable.testkit.process.Subprocess;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.eclipse.jgit.transport.PacketLineOut;

/** Times export, SSH and the maintenance commands. */
record TransferTimings(ApiTestbed testbed) {
    private static final int UPLOAD_PACK_RUN_COUNT = 3;

    /** {@code importMillis} is the time of the import, which precedes every table. */
    void printTable(String importMillis) throws IOException {
        Subprocess git = createGit(testbed.directory());
        Path pushedDirectory = testbed.directory().resolve("pushed.git");
        git.run("init", "--bare", pushedDirectory);

        printHeader("Transfer, in ms", "packtable", "git");
        printRow(
                "import",
                1,
                _ -> importMillis,
                timeCommand(testbed.createSourceGit(
                        "push",
                        "--quiet",
                        "--mirror",
                        "--receive-pack=git -c receive.fsckObjects receive-pack",
                        pushedDirectory)));
        printRow(
                "export",
                1,
                timePacktable("export", testbed.directory().resolve("export"), "--prefix", SOURCE_NAME),
                timeCommand(git.withArguments(
                        "clone", "--mirror", testbed.getSourceDirectory().toUri(), "mirror.git")));
        timeSsh(git);

        Path detachedDirectory = testbed.directory().resolve("detached.git");
        testbed.createPacktable("repository", "fork", SOURCE_NAME, "detached/fork")
                .run();
        git.run("clone", "--bare", "--shared", testbed.getSourceDirectory(), detachedDirectory);
        printRow(
                "detach",
                1,
                timePacktable("repository", "detach", "detached/fork"),
                timeCommand(createGit(detachedDirectory, "repack", "-adbq")));
        printRow("verify", 1, timePacktable("verify", "detached/fork"), timeCommand(testbed.createSourceGit("fsck")));
        printRow("compact", 1, timePacktable("repository", "maintain", SOURCE_NAME, "--tasks", "compact"));
    }

    private void timeSsh(Subprocess git) throws IOException {
        Endpoint frontend = testbed.getFrontend(1);
        SshIdentity identity = SshIdentity.generateKey(testbed.directory().resolve("transfer-key"));
        identity.registerKey(frontend);
        Path request = writeCloneRequest();
        TimingTable.Cell sshUploadPack = timeUploadPack(
                identity.getCommand() + " " + SshIdentity.getServerUrl(frontend) + " git-upload-pack",
                SOURCE_NAME,
                request);

        printRow("SSH upload-pack, first", 1, sshUploadPack);
        printRow(
                "SSH upload-pack, repeated",
                UPLOAD_PACK_RUN_COUNT,
                sshUploadPack,
                timeUploadPack("git upload-pack", testbed.getSourceDirectory(), request));
        printRow(
                "SSH clone",
                1,
                timeCommand(git.withVariable("GIT_SSH_COMMAND", identity.getCommand())
                        .withArguments("clone", "--mirror", SshIdentity.getGitUrl(frontend, SOURCE_NAME), "ssh.git")));
    }

    /** Writes the protocol v0 request for every ref of the source. */
    private Path writeCloneRequest() throws IOException {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        PacketLineOut packets = new PacketLineOut(request);
        String capabilities = " ofs-delta";
        for (String id :
                testbed.createSourceGit("show-ref", "--hash").run().lines().toList()) {
            packets.writeString("want " + id + capabilities + "\n");
            capabilities = "";
        }
        packets.end();
        packets.writeString("done\n");
        return Files.write(testbed.directory().resolve("clone-request"), request.toByteArray());
    }

    private TimingTable.Cell timePacktable(Object... arguments) {
        return timeCommand(testbed.createPacktable(arguments));
    }

    private static TimingTable.Cell timeUploadPack(String shellCommand, Object repository, Path request) {
        return timeCommand(
                Subprocess.forGit("sh").withArguments("-c", shellCommand + " \"$0\" <\"$1\"", repository, request));
    }
}
