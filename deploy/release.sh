#!/usr/bin/env bash
# Builds the archives of a release, for Linux and macOS, into the directory that is given, or into dist/.
# Tag the commit first, since Go stamps the tag on the binaries as their version.
set -euo pipefail
out=$(mkdir -p "${1:-dist}" && cd "${1:-dist}" && pwd)
cd "$(dirname "$0")/.."
name=tappet-$(git describe --tags --always --dirty)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT

for target in {linux,darwin}-{amd64,arm64}; do
  dir=$stage/$name-$target
  CGO_ENABLED=0 GOOS=${target%-*} GOARCH=${target#*-} go build -buildvcs=true -trimpath -o "$dir/tappet" ./cmd/tappet
  cp -R LICENSE README.md CHANGELOG.md docs spec deploy "$dir"
  tar -czf "$out/$name-$target.tar.gz" -C "$stage" "$name-$target"
done
cd "$out"
shasum -a 256 "$name"-*.tar.gz | tee SHA256SUMS
