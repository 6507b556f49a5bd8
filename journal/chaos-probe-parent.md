# The chaos run's recovery probe lost its parent commit

A model tester saw chaos seed 9108 fail with "a request that must succeed ended with UNREACHABLE".

The fault was the test's. The probe lists its branch and pushes a child of the tip. A workload client deleted the branch in
between, so the server was right to answer that the parent is missing.

The probe now lists and pushes once more after that answer, and the second push has no such excuse. The history checker
still reports any `UNREACHABLE` whose objects the repository reached throughout the request. The product is unchanged.
