# Tuning the peer

## Problem

Every goal is a ratio to stock git, so a badly configured git would fake a gain. The first configuration followed the
usual advice for hosts: alternates, bitmaps, commit-graph and a periodic geometric repack. Three parts of it turned out
to be slow on a fork network. All figures are from git 2.56 on the 32-core machine and the 2-million-object history. They
are single runs, some beside other load, and were used only to choose between options.

## Layout

Git reads one bitmap index, so objects that only a fork has must be walked unless they are in the pool. The pool
therefore takes every fork's objects and refs, in one pack. A delta island per fork keeps deltas usable, and
`pack.islandCore` puts the imported history first, where a clone can copy it verbatim. The layout of Gitaly, where forks
keep their own objects, was not measured. The full repack of the aged pool (4.8 million objects) takes 5 minutes, and is
not charged to the peer.

## Bitmaps made small fetches slow

`git pack-objects` for a fetch of 20 commits, in seconds:

| Repository | With bitmaps | Without |
| --- | --- | --- |
| upstream | 0.028 | 0.020 |
| fork 3 | 0.074 | 0.022 |
| fork 30 | 0.861 | 0.022 |
| fork 500 | 0.760 | 0.026 |

The likely cause is that git picks one bitmap per 5,000 commits: with 4,000 preferred tips, the commit where all forks
branch off had none. Now only the imported refs and the 50 most popular members are preferred, and the pack-objects hook
turns bitmaps off for any request with haves.

## The delta search doubled depth-1 clones

CPU seconds of `git pack-objects` for a depth-1 clone of upstream:

| Options | CPU | Pack bytes |
| --- | --- | --- |
| default | 1.95 | 65,543,802 |
| `--threads=1` | 1.77 | 65,543,802 |
| `--window=2` | 1.22 | 65,543,802 |
| `--window=0` | 0.89 | 65,543,802 |
| `--window=0 --compression=1` | 0.83 | 65,786,986 |

Wrong guess: setting `pack.window=0` for all requests. Git then sends no thin deltas either, and an incremental fetch
was 167 kB where packtable sent 35 kB. The hook sets it only for clones.

## The geometric repack walked the whole history

The peer's CPU per clone read 12.7 s, then 9.3 s, then 6.6 s, for a clone that costs 3.4 s: repacks queued by an earlier
scenario were still running. Merging the 12 small packs of one fork:

| Command | Seconds |
| --- | --- |
| `repack -d --geometric=2 --local` | 24.2, nearly all enumerating objects |
| `repack -a -d --local` | 29.4 |
| `multi-pack-index write`, `repack`, `expire` | 0.09 |

Forks use the last. Repositories without a pool keep the geometric repack, with bitmaps.

## HTTP server and cache

lighttpd runs CGI programs itself and streams their output, so no FastCGI wrapper copies the pack again. It is
single-threaded, so two run per core. The response cache is a static C program that serves hits with `sendfile`, from
memory. A shell script would have added several process starts to each request.

A cache hit of 482 MB took 0.41 s from `git upload-pack` into a pipe, 0.53 s through lighttpd with its default 8 KiB
buffers, and 0.38 to 0.43 s with 64 KiB buffers, which are now set. Larger buffers and spooling gained nothing more.

## What still counts against the peer

Starting a process is slow on the virtual machine that was used: `git version` takes 5.2 ms with conda-forge's build and
3.0 ms with Debian's 2.39. A ref poll starts four processes and costs 24 ms. On bare metal the peer's small requests
would be cheaper. packtable's would be too, since its cost there is system calls and wake-ups, but not necessarily by the
same factor.
