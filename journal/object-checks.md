# Object checks

## Problem

Release 0.1.0 checked pushed objects with JGit's `ObjectChecker`. It accepted a `.gitmodules` that is a symbolic link or has
the URL `-u`, the name `git~1.`, and a NUL in a commit header, so clones with `transfer.fsckObjects` then failed. It also
refused a history with one old defect, such as two `author` lines, so that project could not migrate.

## Options

| Option | Result |
| --- | --- |
| Configure `ObjectChecker`, and add the missing checks around it | Rejected by reading its source. It throws for a file mode that git only warns about, stops at the first defect of an object, and reports two authors as a missing committer. |
| JGit's `SubmoduleValidator` for `.gitmodules` | Rejected. It parses with `Config`, which refuses a file with a syntax error. Git acts on the values before the error, and accepts the file if they are safe. |
| Our own rules, with git as the oracle of a table test | Chosen |

`FsckTest` gives each case to `git index-pack --strict` of 2.56 and to a front end, and compares the verdict and the message
ID. It takes the list of messages from `git help --config`, so a new message in a later git fails the test.

## Which defects are new

A client can resend objects that the server has. After an import, that must not fail, so a defect counts only if the
repository does not reach the object yet. A defect in the content of `.gitmodules` is charged to the tree: the same blob is
harmless under another name, and renaming it must be refused.

Names and special files are checked only where a tree differs from its parents, which the connectivity check visits anyway.
Syntax and order are checked on every tree.

## Deliberate differences from git

- A `.gitmodules` of over 16 MiB is refused. Git's limit is 512 MiB, which a front end cannot hold per request.
- A `.gitmodules` that starts with a byte order mark is checked like any other.
- By its source, git forgets a bad `tagger` line if another header follows it. We refuse that tag.
