#!/usr/bin/env bash
# Packs the time zones in a folder such as /usr/share/zoneinfo into the program. Name their release in docs/reference/http-api.md afterwards.
set -euo pipefail

python3 - "${1:?give a folder of compiled zones}" "$(dirname "$0")/../internal/model/zones/zoneinfo.zip" <<'END'
import pathlib, sys, zipfile

folder, archive = pathlib.Path(sys.argv[1]), sys.argv[2]
source = [line.split() for line in (folder / "tzdata.zi").read_text().splitlines()]
names = {w[1] for w in source if w[0] == "Z"} | {w[2] for w in source if w[0] == "L"}
if not any("backzone" in words for words in source[:5]):
    sys.exit("these zones were built without backzone, so many have another city's times before 1970")
if lost := set(zipfile.ZipFile(archive).namelist()) - names:
    sys.exit(f"these names would be lost: {sorted(lost)}")
with zipfile.ZipFile(archive, "w") as out:
    out.comment = source[0][2].encode()
    for name in sorted(names):
        out.writestr(zipfile.ZipInfo(name), (folder / name).read_bytes(), zipfile.ZIP_DEFLATED)
print("packed release", source[0][2])
END
