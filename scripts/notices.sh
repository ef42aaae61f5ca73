#!/usr/bin/env bash
# Prints the licences of everything that is linked into the binary for the current GOOS and GOARCH.
# It fails if a module has none.
set -euo pipefail
cd "$(dirname "$0")/.."

section() {
  printf '\n==== %s ====\n\n' "$1"
  cat "$2"
}

# Lists "module version|file" for the licence files between each package and the root of its module.
licence_files() {
  go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Version}}|{{.Dir}}|{{$.Dir}}{{end}}{{end}}' ./cmd/shardline |
    while IFS='|' read -r module root dir; do
      found=
      while [[ $dir == "$root"* ]]; do
        for file in "$dir"/{LICEN[CS]E,[Ll]icen[cs]e,COPYING,NOTICE,PATENTS}*; do
          [[ -f $file && $file != *.go ]] || continue
          echo "$module: ${file#"$root"/}|$file"
          found=yes
        done
        dir=${dir%/*}
      done
      [[ $found ]] || { echo "$module has no licence file" >&2 && exit 1; }
    done
}

echo "Shardline includes the following software."
go_licence=$(go env GOROOT)/LICENSE
[[ -f $go_licence ]] || go_licence=$(go env GOROOT)/../LICENSE # Homebrew's layout
section "Go $(go env GOVERSION)" "$go_licence"
licence_files | LC_ALL=C sort -u | while IFS='|' read -r title file; do section "$title" "$file"; done
echo
cat internal/api/web/static/assets/licenses.txt
