package cluster

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tinylib/msgp/msgp"
)

type (
	object = map[string]any
	list   = []any
)

func generic(t *testing.T, data []byte) object {
	t.Helper()
	value, _, err := msgp.ReadMapStrIntfBytes(data, nil)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func item(o object, key string, i int) object { return o[key].(list)[i].(object) }

func sample() *Topology {
	return &Topology{
		Version: 1, Nodes: []Node{{ID: 1}, {ID: 2}}, Groups: []Group{{Replicas: []NodeID{1}}},
		Retention: []RetentionRule{{Selector: "a"}, {Selector: "b"}},
	}
}

// withLaterFields adds a field at every level, as a newer release might. Rule b is the one at the given place.
func withLaterFields(o object, ruleB int) object {
	o["Later"], o["Control"].(object)["Later"] = object{"deep": "top"}, "control"
	item(o, "Nodes", 1)["Later"], item(o, "Groups", 0)["Later"], item(o, "Retention", ruleB)["Later"] = "node", "group", "rule"
	return o
}

func TestAnOlderNodeKeepsUnknownFieldsThroughEdits(t *testing.T) {
	edit := func(t *Topology) *Topology {
		t = t.Next()
		t.Nodes[1].State = Draining
		t.Nodes = append(t.Nodes, Node{ID: 3})
		t.SetGroup(0, Group{Replicas: []NodeID{3}, Leaving: []NodeID{1}})
		t.Retention = []RetentionRule{{Selector: "b", KeepNanos: 5}, {Selector: "c"}}
		return t
	}
	newer, err := msgp.AppendMapStrIntf(nil, withLaterFields(generic(t, sample().Encode()), 1))
	if err != nil {
		t.Fatal(err)
	}
	older, err := DecodeTopology(newer)
	if err != nil {
		t.Fatal(err)
	}
	edited := edit(older).Encode()
	if got, want := generic(t, edited), withLaterFields(generic(t, edit(sample()).Encode()), 0); !reflect.DeepEqual(got, want) {
		t.Errorf("\n got %v\nwant %v", got, want)
	}
	// An edit knows that it was committed by comparing bytes.
	if again, err := DecodeTopology(edited); err != nil || !bytes.Equal(again.Encode(), edited) {
		t.Errorf("the edited topology changes in a round trip: %v", err)
	}
}

func TestAnOlderNodeCanClearAFieldBesideUnknownOnes(t *testing.T) {
	full := sample()
	full.Standby, full.Nodes[1].VoterOnly = &Standby{Source: "a"}, true
	newer, _ := msgp.AppendMapStrIntf(nil, withLaterFields(generic(t, full.Encode()), 1))
	older, err := DecodeTopology(newer)
	if err != nil {
		t.Fatal(err)
	}
	older.Standby, older.Nodes[1].VoterOnly = nil, false
	if got, want := generic(t, older.Encode()), withLaterFields(generic(t, sample().Encode()), 1); !reflect.DeepEqual(got, want) {
		t.Errorf("\n got %v\nwant %v", got, want)
	}
}

func FuzzTopology(f *testing.F) {
	f.Add(sample().Encode())
	f.Add(msgp.AppendInt(msgp.AppendString(msgp.AppendMapHeader(nil, 1), "Later"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		first, err := DecodeTopology(data)
		if err != nil {
			return
		}
		second, err := DecodeTopology(first.Encode())
		if err != nil {
			t.Fatal(err)
		}
		want, _ := first.MarshalMsg(nil)
		if got, _ := second.MarshalMsg(nil); !bytes.Equal(got, want) {
			t.Errorf("%+v became %+v", first, second)
		}
	})
}
