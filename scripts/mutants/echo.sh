# shellcheck shell=bash
mutant narrow-kept replication/control/reach.go 'r.narrowUntil-r.narrowSince > limit' 'false' ./internal/sim/overload -run IsGivenUpUntil
mutant narrow-revived replication/control/reach.go 'r.wide && !s.heard' '!s.heard' ./internal/sim/overload -run IsGivenUpUntil
mutant narrow-blames-all replication/control/reach.go 'case blamed:' 'case blamed || true:' ./internal/sim/overload -run GivesUpNobody
