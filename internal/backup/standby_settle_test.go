package backup

import (
	"testing"

	"github.com/shardline/shardline/internal/model/registry"
)

// This holds without a fence, as under a leader of release 0.6.0.
func TestALateCopyOfANewTokenUndoesNoRevocation(t *testing.T) {
	var table registry.Table
	copied := registry.NewPut(registry.Grants, changesTowards(&table, []registry.Item{{Key: "a", Value: []byte("secret")}})...)
	table.Apply(copied, 1)
	added := len(table.Get("a").Value) > 0
	table.Apply(registry.NewPut(registry.Grants, registry.Change{Key: "a"}), 2)
	if table.Apply(copied, 3); !added || len(table.Get("a").Value) > 0 {
		t.Errorf("the token was added: %t, and is now %q", added, table.Get("a").Value)
	}
}
