package server

import (
	"context"
	"fmt"
	"net/http"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/node"
)

// changeStandby logs no request that was refused, as its URL may hold a password.
func (s *server) changeStandby(n *node.Node) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		answer(func(ctx context.Context, c admin.StandbyChange) (*admin.Standby, error) {
			what, detail := "standby follow", fmt.Sprintf("cluster %.40q, tokens: %v, overwrite: %v", c.Cluster, c.Tokens, c.Overwrite)
			if c.Promote != "" {
				what, detail = "standby promote", fmt.Sprintf("%.10s", c.Promote)
			}
			c.Era = r.URL.Query().Get("era")
			end := s.trail.Begin(ctx, r.RemoteAddr, what, detail)
			standby, err := n.ChangeStandby(ctx, c)
			end(err)
			if log := s.cfg.Log.With("what", what); err != nil {
				log.Warn("administrative change failed", "error", err)
			} else {
				log.Info("administrative change", "store", standby.From, "detail", detail)
			}
			return standby, err
		})(w, r)
	}
}
