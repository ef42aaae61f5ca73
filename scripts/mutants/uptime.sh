# shellcheck shell=bash
# The time that a lone node carries over a restart.
mutant uptime-unused storage/home/clocks.go 'r.svc.Uptimes.advance(r.group, reached)' 'reached' ./internal/sim/promises -run MachineStayedUp
mutant uptime-any-boot storage/home/uptime.go ' || note.Boot != boot' '' ./internal/sim/promises -run FromAnotherBoot
mutant uptime-outdated storage/home/uptime.go ' || note.Reached != reached' '' ./internal/sim/promises -run AnOutdatedNote
mutant uptime-notes-wall storage/home/expire.go 'note(r.group, at,' 'note(r.group, now.latest,' ./internal/sim/promises -run MachineStayedUp
