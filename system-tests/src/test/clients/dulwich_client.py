"""Usage: python dulwich_client.py clone|shallow-clone|fetch|push URL TOKEN, in the work tree."""

import sys

from dulwich import porcelain

operation, url, token = sys.argv[1:]
authenticated_url = url.replace("://", f"://git:{token}@")
operations = {
    "clone": lambda: porcelain.clone(authenticated_url, "."),
    "shallow-clone": lambda: porcelain.clone(authenticated_url, ".", depth=1),
    "fetch": lambda: porcelain.fetch(".", "origin"),
    "push": lambda: porcelain.push(".", "origin", "refs/heads/main"),
}
operations[operation]()
