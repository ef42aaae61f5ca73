# shellcheck shell=bash
# A rule's first cut-off counts from after it was set.
mutant rule-older-clock storage/home/expire.go '!retention.SpellAlike(rules, topology)' 'rules == nil' ./internal/sim/promises -run ANewRuleTakesAll
