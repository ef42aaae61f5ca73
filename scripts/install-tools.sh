#!/usr/bin/env bash
# Installs what `make lint` and `make test` use. It needs Go, and Node.js 20 or later with npm.
#
# The linters and the page's libraries come at pinned versions. Missing programs come from Debian, through sudo
# unless this runs as root. With micromamba, those that Debian lacks come from conda-forge; the tests that
# need them are otherwise skipped.
set -euo pipefail
cd "$(dirname "$0")/.."

golangci_version=2.15.0
tools=${XDG_CACHE_HOME:-$HOME/.cache}/shardline-ci

# need PROGRAM PACKAGE notes a Debian package to install.
packages=()
need() { command -v "$1" >/dev/null || packages+=("$2"); }

need make make
need gcc gcc
need curl curl
need jq jq
need "${CHROMIUM:-chromium}" chromium
need influx influxdb-client
need influxd influxdb
need firefox-esr firefox-esr
need promtool prometheus
need prometheus-alertmanager prometheus-alertmanager
need qemu-aarch64 qemu-user
need shellcheck shellcheck
need pyflakes3 pyflakes3
need /usr/lib/postgresql/15/bin/initdb postgresql-15
need javap default-jdk-headless
[[ -f /usr/share/java/postgresql.jar ]] || packages+=(libpostgresql-jdbc-java)
/usr/bin/python3 -c 'import pyodbc; assert "PostgreSQL Unicode" in pyodbc.drivers()' 2>/dev/null || packages+=(python3-pyodbc odbc-postgresql)
if ((${#packages[@]})); then
  apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=120)
  ((EUID == 0)) || apt=(sudo "${apt[@]}")
  "${apt[@]}" update
  "${apt[@]}" install -y --no-install-recommends "${packages[@]}" >/dev/null
fi

# The Makefile puts $tools/bin on the PATH.
mkdir -p "$tools/bin"
golangci=$tools/golangci-lint-$golangci_version/golangci-lint
[[ -x $golangci ]] ||
  GOBIN=$(dirname "$golangci") go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$golangci_version"
ln -sf "$golangci" "$tools/bin/"

if command -v micromamba >/dev/null; then
  "$tools/python/bin/python" -c 'import duckdb, influxdb, pandas, psycopg, pyarrow, sqlalchemy' 2>/dev/null ||
    micromamba create -q -y -p "$tools/python" -c conda-forge python=3.13 python-duckdb influxdb pandas psycopg pyarrow sqlalchemy
  [[ -x $tools/seaweedfs/bin/weed ]] || micromamba create -q -y -p "$tools/seaweedfs" -c conda-forge seaweedfs
  [[ -x $tools/minio/bin/minio ]] || micromamba create -q -y -p "$tools/minio" -c conda-forge minio-server
  ln -sf "$tools/seaweedfs/bin/weed" "$tools/minio/bin/minio" "$tools/bin/"
fi

npm --prefix internal/api/web/ui ci --ignore-scripts
