# shellcheck shell=bash
mutant pulses-ignored net/liveness/roll.go 'now-max(since, s.link.pulsedAt[id])' 'now-since' ./internal/sim/overload -run BehindLostPackets
mutant pulses-never-fail net/liveness/ownlink.go '!fails && len(passing) > 0' '(fails || !fails) && len(passing) > 0' ./internal/sim/overload -run WhosePulsesStop
mutant old-failures-count net/liveness/ownlink.go 'l.provenSince = now' '_ = now' ./internal/sim/overload -run RecoverOneByOne
mutant no-witness-asked net/liveness/ownlink.go 'witness != 0 {' 'witness != 0 && false {' ./internal/sim/overload -run GivenUpOnTime
