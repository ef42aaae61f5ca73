# shellcheck shell=bash
# What makes a request go by its snapshot's version.
mutant rise-token gateway/snapshot.go 'cmp.Or(q.topo.RaisedFrom, q.topo.InUse())' 'cmp.Or(q.topo.InUse())' ./internal/sim/promises -run GoesByTheVersion
mutant rise-missed gateway/fold.go 'spec.Uncut = !cuts' 'spec.Uncut = !q.topo.Has(cluster.Version7)' ./internal/sim/promises -run GoesByTheVersion
mutant rise-markers api/remote.go 's.CatchUp(ctx) != nil ||' 'ctx == nil ||' ./internal/api -run AsksForTheVersion
