# shellcheck shell=bash
mutant narrow-kept net/liveness/reach.go '!r.works || !r.wide' '!r.works' ./internal/sim/overload -run IsGivenUpUntil
mutant narrow-revived net/liveness/reach.go 'r.wide && !s.heard' '!s.heard' ./internal/sim/overload -run IsGivenUpUntil
mutant narrow-blames-all net/liveness/roll.go 's.link.provenFor(since, now))' 'now-since)' ./internal/sim/overload -run GivesUpNobody
