package server

import (
	"context"
	"fmt"
	"net/http"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node"
)

func showOffload(n *node.Node) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		answer(func(ctx context.Context, _ struct{}) (*admin.Offload, error) {
			return n.Offload(ctx, r.URL.Query().Get("since"))
		})(w, r)
	}
}

// changeOffload logs no request that was refused, as its URL may hold a password.
func (s *server) changeOffload(n *node.Node) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		answer(func(ctx context.Context, c admin.OffloadChange) (*admin.Offload, error) {
			end := s.trail.Begin(ctx, r.RemoteAddr, "offload", fmt.Sprintf("after %v, take over: %v", c.After, c.TakeOver))
			o, err := n.ChangeOffload(ctx, c)
			end(err)
			if log := s.cfg.Log.With("what", "offload"); err != nil {
				log.Warn("administrative change failed", "error", err)
			} else {
				log.Info("administrative change", "to", o.To, "after", o.After, "delete_after", o.DeleteAfter, "take_over", c.TakeOver)
			}
			return o, err
		})(w, r)
	}
}
