"""Usage: python libgit2_client.py clone|shallow-clone|fetch|push URL TOKEN, in the work tree."""

import sys

import pygit2

operation, url, token = sys.argv[1:]


class CheckingCallbacks(pygit2.RemoteCallbacks):
    def push_update_reference(self, refname, message):
        if message is not None:
            raise RuntimeError(f"{refname} was rejected: {message}")


callbacks = CheckingCallbacks(credentials=pygit2.UserPass("git", token))


def open_remote():
    return pygit2.Repository(".").remotes["origin"]


operations = {
    "clone": lambda: pygit2.clone_repository(url, ".", callbacks=callbacks),
    "shallow-clone": lambda: pygit2.clone_repository(url, ".", callbacks=callbacks, depth=1),
    "fetch": lambda: open_remote().fetch(callbacks=callbacks),
    "push": lambda: open_remote().push(["refs/heads/main"], callbacks=callbacks),
}
operations[operation]()
