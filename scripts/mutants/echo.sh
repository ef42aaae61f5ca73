# shellcheck shell=bash
mutant narrow-kept replication/control/reach.go '!r.works || !r.wide' '!r.works' ./internal/sim/overload -run IsGivenUpUntil
mutant narrow-revived replication/control/reach.go 'r.wide && !s.heard' '!s.heard' ./internal/sim/overload -run IsGivenUpUntil
mutant narrow-blames-all replication/control/reach.go 's.link.provenFor(since, now) > limit' 'now-since > limit' ./internal/sim/overload -run GivesUpNobody
