# The peer's periodic maintenance of one repository: $0 is git, and $1 the repository.
export GIT_DIR="$1"
exec 9>"$GIT_DIR/repack.lock"
flock --nonblock 9 || exit 0
if [ -f "$GIT_DIR/objects/info/alternates" ]; then
  # Git reads one bitmap index, which for a member of a fork network is the pool's.
  "$0" repack --quiet -d --geometric=2 --local --no-write-bitmap-index
else
  "$0" repack --quiet -d --geometric=2 --write-midx --write-bitmap-index
fi
"$0" commit-graph write --reachable --split
