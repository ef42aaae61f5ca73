// Package soak judges whether what the nodes hold levels off over rounds of equal work. It does no I/O.
package soak

import (
	"fmt"
	"slices"
)

// Gauge is something that a node holds, and could leak.
type Gauge int

// The gauges.
const (
	HeapMiB Gauge = iota
	ResidentMiB
	Goroutines
	Descriptors
	Mappings
	Files
	gauges
)

// described has each gauge's name, and how far it may rise by chance, beyond a tenth.
var described = [gauges]struct {
	name  string
	slack int64
}{
	HeapMiB: {"heap MiB", 8}, ResidentMiB: {"resident MiB", 32}, Goroutines: {"goroutines", 20},
	Descriptors: {"descriptors", 20}, Mappings: {"mappings", 20}, Files: {"files", 50},
}

func (g Gauge) String() string { return described[g].name }

// Reading is one node's gauges.
type Reading [gauges]int64

// Round is the lowest value that each gauge of each node had in a round. Work comes and goes, but a leak lifts that floor.
type Round []Reading

// Add takes in a reading of every node.
func (r *Round) Add(nodes []Reading) {
	if *r == nil {
		*r = slices.Clone(nodes)
	}
	for i, reading := range nodes {
		for g, value := range reading {
			(*r)[i][g] = min((*r)[i][g], value)
		}
	}
}

// String gives each gauge's floor on the node where it is highest.
func (r Round) String() (text string) {
	for g := range gauges {
		var most int64
		for _, reading := range r {
			most = max(most, reading[g])
		}
		text += fmt.Sprintf(", %d %s", most, g)
	}
	return text[len(", "):]
}

// FewestRounds is how many Leaks needs.
const FewestRounds = 3

// Leaks describes each gauge whose floor was clearly higher in the last third of the rounds than in the second.
// The first third is for caches to fill.
func Leaks(rounds []Round) (leaks []string) {
	var before, after Round
	third := len(rounds) / FewestRounds
	for i := range third {
		before.Add(rounds[len(rounds)-2*third+i])
		after.Add(rounds[len(rounds)-third+i])
	}
	for node := range after {
		for g := range gauges {
			if was, is := before[node][g], after[node][g]; is > was+was/10+described[g].slack {
				leaks = append(leaks, fmt.Sprintf("node %d went from %d to %d %s", node, was, is, g))
			}
		}
	}
	return leaks
}
