# shellcheck shell=bash
# An older release must be given no pattern that it misreads.
mutant respell-boundary model/selector/respell.go '|\b\B`' '`' ./internal/model/selector -run PrometheusMisreads
mutant respell-groups model/selector/respell.go 're.Op == syntax.OpAlternate {' 'false {' ./internal/model/selector -run PrometheusMisreads
mutant respell-resolve gateway/resolve.go 'r.q.topo.InUse()' 'cluster.Release5' ./internal/sim/promises -run ThatItMisreads
mutant respell-fold gateway/fold_rounds.go 'f.q.topo.InUse()' 'cluster.Release5' ./internal/sim/promises -run ThatItMisreads
mutant respell-operand gateway/fold_rounds.go '!q.topo.Has(cluster.Release5)' 'false' ./internal/sim/promises -run ThatItMisreads
mutant respell-delete storage/leaders/delete.go 'c.Control.Topology().InUse()' 'cluster.Release5' ./internal/sim/promises -run ThatItMisreads
mutant respell-restore backup/restore.go 'ForVersion(a.Control.Topology().InUse()' 'ForVersion(cluster.Release5' ./internal/sim/promises -run ThatItMisreads
mutant respell-rule model/retention/respell.go 'return respelt, nil' 'return rule.Selector, nil' ./internal/sim/promises -run ANewPatternUnderAHold
