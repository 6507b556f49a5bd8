"""Usage: python dulwich_client.py clone|shallow-clone|fetch|push URL TOKEN, in the work tree."""

import sys

from dulwich import porcelain

operation, url, token = sys.argv[1:]
authenticated_url = url.replace("://", f"://git:{token}@")


def push_main():
    for name, message in porcelain.push(".", "origin", "refs/heads/main").ref_status.items():
        if message is not None:
            raise RuntimeError(f"{name} was rejected: {message}")


operations = {
    "clone": lambda: porcelain.clone(authenticated_url, "."),
    "shallow-clone": lambda: porcelain.clone(authenticated_url, ".", depth=1),
    "fetch": lambda: porcelain.fetch(".", "origin"),
    "push": push_main,
}
operations[operation]()
