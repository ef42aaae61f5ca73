package server

import (
	"context"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node"
)

// changeOffload logs no request that was refused, as its URL may hold a password.
func (s *server) changeOffload(n *node.Node) func(context.Context, admin.OffloadChange) (*admin.Offload, error) {
	return func(ctx context.Context, c admin.OffloadChange) (*admin.Offload, error) {
		o, err := n.ChangeOffload(ctx, c)
		if log := s.cfg.Log.With("what", "offload"); err != nil {
			log.Warn("administrative change failed", "error", err)
		} else {
			log.Info("administrative change", "to", o.To, "after", o.After, "delete_after", o.DeleteAfter, "take_over", c.TakeOver)
		}
		return o, err
	}
}
