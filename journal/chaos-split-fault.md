# `SPLIT_TABLETS` could not always split a tablet

- **Found by:** chaos seed 61004, which timed out after 16 imports.
- **Cause:** The fault was wrong. It imported only large files, whose chunks spread evenly. A tablet splits when it exceeds a quarter of its
  table's bytes per node. That cluster had 3 nodes and at least 24 chunk tablets, so none could reach a twelfth of the table.
- **Fix:** If those imports split nothing, the fault also imports 150,000 small objects, whose index rows are adjacent. It still requires a
  split within the same timeout, and still kills a node afterwards.
- **Test:** None. The same seed passed afterwards, but its split came within 24 s, and probably without the new import.
