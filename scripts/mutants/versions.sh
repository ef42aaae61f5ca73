# shellcheck shell=bash
# The rise of the cluster version.
mutant rise-mends model/cluster/retention.go 't.dropStaleFields()' '' ./internal/model/cluster -run TheRiseFromVersion5
mutant rise-at-once replication/control/version.go 'if !t.Has(cluster.OldestVersion) {' 'if false {' ./internal/e2e -run AStandbyThatWasStoppedAsAWhole
