#!/usr/bin/env bash
# Rewrites journal/bugs/README.md from the first lines of the files beside it.
set -euo pipefail
cd "$(dirname "$0")/../journal/bugs"
export LC_ALL=C

section() {
  printf '\n## %s\n\n| Bug | State | Also covers |\n|---|---|---|\n' "$1"
  for file in *.md; do
    state=$(sed -n 's/^State: //p' "$file")
    [[ $state =~ ^($2)$ ]] || continue
    others=$(sed -n 's/^Covers: //p' "$file" | sed 's/, */\n/g' | grep -vx "${file%.md}" | paste -sd , - | sed 's/,/, /g') || true
    printf '| [%s](%s): %s | %s | %s |\n' "${file%.md}" "$file" "$(sed -n '1s/^# //p' "$file")" "$state" "$others"
  done
}

index=$(
  cat <<'TEXT'
# Bugs

Each file says who found a bug, how it showed, its cause, the fix and its test. The testers were models that had not written the code, and are named by their parts.
K1 to K39 number the faults that the project's own records showed in release 0.4.0. `scripts/bug-index.sh` writes this page.
TEXT
  section Open 'open|partly fixed'
  section 'Beyond any system' assumption
  section Fixed fixed
)
printf '%s\n' "$index" >README.md
