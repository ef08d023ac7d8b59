#!/usr/bin/env bash
# Usage: build-release.sh COMMIT DIRECTORY. Builds COMMIT in DIRECTORY, unless an earlier run has done so.
set -euo pipefail
commit=$1 home=$2

mkdir -p "${home%/*}"
exec 9>"$home.lock"
flock 9
if [[ ! -f $home/complete ]]; then
  rm -rf "$home"
  mkdir "$home"
  git archive "$commit" | tar -x -C "$home"
  "$home/bin/postrider" --version 9>&-
  rm -rf "$home"/*/target
  touch "$home/complete"
fi
