#!/usr/bin/env bash
# Builds target/postrider-VERSION.tar.gz, which needs only a JDK 25, and prints its path.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

version=$(POSTRIDER_SKIP_PREPARE=1 bin/postrider --version)
name=${version/ /-}
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir -p "$staging_directory/$name/"{bin,python} target
cp bin/postrider bin/find-jdk.sh "$staging_directory/$name/bin"
cp -R python/postrider python/pyproject.toml "$staging_directory/$name/python"
cp -R lib docs examples postrider.d.ts LICENSE ./*.md packaging/postrider.service "$staging_directory/$name"
# The manual links to these.
cp -R --parents journal verification/README.md simulator/src/test/resources/format-* \
  protocol/src/main/resources/io/postrider/protocol/codec/format-1.schema "$staging_directory/$name"
(
  cd lib
  LC_ALL=C
  printf '%s\n' *.jar >"$staging_directory/$name/lib/jars.list"
)
tar -C "$staging_directory" --exclude __pycache__ --exclude cli.jsa --exclude 'archives-*' -cf - "$name" |
  gzip -1 >"target/$name.tar.gz"
echo "$PWD/target/$name.tar.gz"
