#!/usr/bin/env bash
# Builds release archives and their checksums in dist/. It needs only Go, Git and tar.
# Beside the program, each has the paths in scripts/release-files.
# Usage: scripts/release.sh [VERSION [OS/ARCH...]]
set -euo pipefail
cd "$(dirname "$0")/.."

version=${1:-$(git describe --tags --match 'v[0-9]*' --always --dirty)}
targets=("${@:2}")
((${#targets[@]})) || targets=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
if [[ ! $version =~ ^[A-Za-z0-9][A-Za-z0-9.+-]*$ ]]; then
  echo "usage: $0 [VERSION [OS/ARCH...]], where VERSION is like v1.2.3" >&2
  exit 2
fi

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
mkdir -p dist
export CGO_ENABLED=0

archives=()
for target in "${targets[@]}"; do
  export GOOS=${target%/*} GOARCH=${target#*/}
  name=shardline-$version-$GOOS-$GOARCH
  mkdir "$staging/$name"
  go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$staging/$name/shardline" ./cmd/shardline
  scripts/notices.sh >"$staging/$name/THIRD_PARTY_NOTICES"
  xargs git ls-files -z <scripts/release-files |
    tar --null -T - -cf - | tar -xf - -C "$staging/$name"
  tar -czf "dist/$name.tar.gz" -C "$staging" "$name"
  archives+=("$name.tar.gz")
  echo "dist/$name.tar.gz"
done

checksum=(sha256sum)
command -v sha256sum >/dev/null || checksum=(shasum -a 256)
(cd dist && "${checksum[@]}" "${archives[@]}" >"shardline-$version.sha256")
