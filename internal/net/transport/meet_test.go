package transport

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/roster"
)

func begin(tb testing.TB, run roster.Run) *roster.Roster {
	r := roster.New(roster.Config{
		Save:    func(*roster.Record) error { return nil },
		Fellows: func(cluster.NodeID) []cluster.NodeID { return nil },
		Met:     func(roster.Run) {},
	}, &roster.Record{})
	if _, err := r.Begin(run); err != nil {
		tb.Fatal(err)
	}
	return r
}
