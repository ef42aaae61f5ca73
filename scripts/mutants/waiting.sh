# shellcheck shell=bash
# No request waits long for an idle leader that has gone deaf, or behind newer ones.
mutant deaf-while-idle net/liveness/pulses.go ' || p.brokeOff(now)' '' ./internal/net/liveness -run QuickPulsesThatBreakOff
mutant quick-pulses-unended net/liveness/pulses.go 'p.toldUrgent || ' '' ./internal/net/liveness -run QuickPulsesThatBreakOff
mutant spared-passed admission/limiter/queue.go '!overdue || p.spared' '!overdue || true' ./internal/sim/overload -run TestFloods
