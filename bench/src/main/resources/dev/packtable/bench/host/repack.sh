# The peer's periodic maintenance of one repository: $0 is git, and $1 the repository.
export GIT_DIR="$1"
exec 9>"$GIT_DIR/repack.lock"
flock --nonblock 9 || exit 0
if [ -f "$GIT_DIR/objects/info/alternates" ]; then
  # In a member of a fork network, git repack walks the pool's whole history, even with --geometric and --local.
  # This merges the member's own packs without a walk. Its bitmaps are the pool's.
  "$0" multi-pack-index write
  "$0" -c pack.window=0 multi-pack-index repack --batch-size=0
  "$0" multi-pack-index expire
else
  "$0" repack --quiet -d --geometric=2 --write-midx --write-bitmap-index
fi
"$0" commit-graph write --reachable --split
