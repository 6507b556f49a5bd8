# `--unshallow` of a protocol v0 partial clone fails against stock git too

**Found by** a model tester of the clients. In 2 of 126 generated sequences, a protocol v0 partial clone that ran
`--shallow-exclude` and then `--unshallow` failed with "error in object: unshallow ID". Git's own server had not been compared
over HTTP.

**Reproduction.** With git 2.56, `RandomHistory` grown by 25 steps, and the filter `blob:none` or `tree:0`, 3 of the first 9
seeds failed that way (1, 5 and 8). The same commands against `StockGitServer`, which is git 2.56's `upload-pack` over HTTP,
failed with the same error in all 3.

**Result.** packtable behaves as git does in these cases, so nothing was changed and it is no known issue. The cause inside git
was not traced, and the tester's own two sequences were not available.
