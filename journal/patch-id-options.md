# A rebase could give another tree than git's

- **Symptom:** git dropped a commit whose patch the target had applied and reverted, and our rebase applied it.
- **Cause:** Patch IDs were hashed from the patch of `git diff`, but `diff_get_patch_id` has other options.
- **Fix:** `LineDiffer.Purpose` names each set of options. The table is from git's `diff.c`, `blame.c` and `patch-ids.c`.

| Purpose | Algorithm | Indent heuristic | Other | Was it wrong? |
| --- | --- | --- | --- | --- |
| Diff | Myers | Yes | A change of type is a deletion and an addition. | No |
| Blame | Myers | Yes | Whole blocks of the common tail are left out. | No |
| Merge | Histogram | No | | No |
| Patch ID | Myers | No | A change of type compares the two contents. | In both |

- **Still different:** git removes white space from the paths too, so it takes a patch of `a b` for one of `ab`. We keep that commit.
- **Test:** the last two rows of `CommitApiTest.rebaseIdentifiesPatchesAsGitDoes`. Each fails without the fix.
