# The histogram diff of a merge worked outside its limit

- **Found by:** a model's review of the code.
- **Symptom:** A merge could index billions of lines without reaching its limit of comparisons.
- **Cause:** The algorithm indexes its region again after each split. JGit calls the counting comparator only for lines with equal
  hashes, so lines without a match cost nothing.
- **Fix:** `HistogramSearch` replaces JGit's, and counts the longer side of each region and the lines of each match.
- **Rejected:** Collapsing the lines that the other file lacks. A line can have its match outside the region.
- **Cost:** A merge that indexes over 50 million lines of one file is now a conflict.
- **Tests:** `HistogramSearchTest` checks the limit, and compares 3,000 random diffs with JGit's.
