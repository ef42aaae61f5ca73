package server

import (
	"encoding/json"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/node"
)

// serveBackups runs an action for as long as its client listens.
func (s *server) serveBackups(n *node.Node) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		req, err := readBackupRequest(w, r)
		if err != nil {
			fail(w, err)
			return
		}
		own := strconv.FormatUint(n.Control.Topology().ClusterID, 16)
		if meant := r.URL.Query().Get("cluster_id"); meant != "" && meant != own {
			fail(w, cluster.Errorf(cluster.Unavailable, "this node is of cluster %s, and not of %.20q", own, meant))
			return
		}
		var progress atomic.Pointer[backups.Progress]
		progress.Store(&backups.Progress{Phase: "starting", Backup: req.Backup, Attempt: req.Attempt})
		ended := make(chan admin.BackupNews, 1)
		go func() {
			end := s.auditBackups(r, req)
			result, err := n.Backups.Do(r.Context(), req, func(p backups.Progress) { progress.Store(&p) })
			end(err)
			s.logBackups(r, req, result, err)
			last := admin.BackupNews{Result: result}
			if err != nil {
				last.Error = &admin.Error{Code: string(cluster.AsError(err).Code), Message: err.Error()}
			}
			ended <- last
		}()
		w.Header().Set("Content-Type", "application/x-ndjson")
		news := admin.BackupNews{Nodes: httpAddresses(n.Control.Topology()), Cluster: own}
		for {
			news.Progress = *progress.Load()
			_ = json.NewEncoder(w).Encode(news) // a client that has left ends the action
			_ = http.NewResponseController(w).Flush()
			if news.Result != nil || news.Error != nil {
				return
			}
			select {
			case news = <-ended:
			case <-time.After(admin.NewsEvery):
				news = admin.BackupNews{}
			}
		}
	}
}

func readBackupRequest(w http.ResponseWriter, r *http.Request) (*backups.Request, error) {
	req := new(backups.Request)
	err := readBody(w, r, req)
	if err != nil {
		return nil, err
	}
	if req.Store, err = req.Store.WithNodeEnvironment(os.Getenv); err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "body: %v", err)
	}
	return req, req.CheckFields()
}

// auditBackups is accounts.Trail.Begin for restores and prunes. A backup holds the trail, so its own record would make each differ
// from the last. It names no store, as its URL may hold a password.
func (s *server) auditBackups(r *http.Request, req *backups.Request) (end func(error)) {
	what := map[backups.Action]string{backups.Restore: "restore", backups.Prune: "backup prune"}[req.Action]
	if what == "" || req.DryRun {
		return func(error) {}
	}
	detail, _ := json.Marshal(struct {
		*backups.Request
		Store string `json:"store,omitempty"`
	}{Request: req})
	return s.trail.Begin(r.Context(), r.RemoteAddr, what, string(detail))
}

// logBackups leaves out the store of a request that was refused, as its URL may hold a password.
func (s *server) logBackups(r *http.Request, req *backups.Request, result *backups.Result, err error) {
	log := s.cfg.Log.With("what", "backups", "action", req.Action, "who", access.NameIn(r.Context()), "from", r.RemoteAddr)
	switch {
	case err != nil:
		log.Warn("administrative change failed", "error", err)
	case req.Abandon:
		log.Info("administrative change", "abandon", true)
	case req.Action != backups.List && !bool(req.DryRun):
		var ids []string
		for _, b := range result.Backups {
			ids = append(ids, b.ID)
		}
		log.Info("administrative change", "store", req.Store, "backups", ids, "series", req.Selectors, "start", req.Start, "end", req.End,
			"files", result.Files, "bytes", result.Bytes, "problems", result.ProblemCount)
	}
}

func httpAddresses(t *cluster.Topology) (addresses []string) {
	for _, m := range t.Nodes {
		if m.State == cluster.Active && m.HTTP != "" {
			addresses = append(addresses, m.HTTP)
		}
	}
	return addresses
}
