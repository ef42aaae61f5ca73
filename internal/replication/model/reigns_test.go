package model

import (
	"hash/maphash"
	"os"
	"testing"
)

// explore visits every state, and returns the first fault that it finds.
func explore(r rules) (states int, fault string) {
	seed, seen, open := maphash.MakeSeed(), map[uint64]struct{}{}, []state{first()} // by hash, to fit in memory
	for len(open) > 0 && fault == "" {
		s := open[0]
		open = open[1:]
		fault = r.steps(s, func(t state) {
			key := maphash.Comparable(seed, t)
			if _, known := seen[key]; !known {
				seen[key], open = struct{}{}, append(open, t)
			}
		})
	}
	return len(seen), fault
}

func TestReignsLoseNothingConfirmed(t *testing.T) {
	bounds := []rules{{entries: 2, terms: 2, reigns: 1}}
	if os.Getenv("SHARDLINE_DEEP") != "" { // it takes minutes, and some GB
		bounds = append(bounds, rules{entries: 3, terms: 2, reigns: 1}, rules{entries: 3, terms: 1, reigns: 2})
	}
	for _, r := range bounds {
		states, fault := explore(r)
		t.Logf("%d entries, %d terms, %d reigns: %d states", r.entries, r.terms, r.reigns, states)
		if fault != "" {
			t.Error(fault)
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, r := range map[string]rules{
		"covers from before a reign count":        {coversAnyTerm: true},
		"any log may be the heir":                 {heirUnchecked: true},
		"the cut has no terms":                    {cutWithoutTerm: true},
		"a majority's word ends the restart rule": {majorityEndsRule: true},
	} {
		r.entries, r.terms, r.reigns = 2, 2, 1
		states, fault := explore(r)
		t.Logf("if %s: %s, within %d states", name, fault, states)
		if fault == "" {
			t.Errorf("nothing goes wrong if %s", name)
		}
	}
}
