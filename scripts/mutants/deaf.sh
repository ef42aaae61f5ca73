# shellcheck shell=bash
# An idle node that stops hearing a busy one says so quickly.
mutant deaf-while-idle net/liveness/pulses.go ' || p.brokeOff(now)' '' ./internal/net/liveness -run QuickPulsesThatBreakOff
mutant quick-pulses-unended net/liveness/pulses.go 'p.toldUrgent || ' '' ./internal/net/liveness -run QuickPulsesThatBreakOff
