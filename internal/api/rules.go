package api

import (
	"context"
	"net/http"
	"strings"

	"github.com/shardline/shardline/internal/model/rule"
)

// maxRulesBytes bounds a file of rules, as JSON.
const maxRulesBytes = 1 << 20

// Rules is the cluster's. *rules.Service is one. Each call takes its caller from the context.
type Rules interface {
	Apply(ctx context.Context, req *rule.Application) ([]rule.Applied, error)
	List(ctx context.Context) ([]rule.Status, error)
	Delete(ctx context.Context, name string) error
	Alerts(ctx context.Context) (*rule.Alerts, error)
}

// withRules holds back requests until the node runs.
func (s *server) withRules(serve func(context.Context, *response, *http.Request) (any, error)) handler {
	return s.inJSON(func(ctx context.Context, w *response, r *http.Request) (any, error) {
		if s.Rules == nil {
			return nil, errNotJoined
		}
		return serve(ctx, w, r)
	})
}

func (s *server) listAlerts(ctx context.Context, _ *response, _ *http.Request) (any, error) {
	return s.Rules.Alerts(ctx)
}

func (s *server) rules(ctx context.Context, w *response, r *http.Request) (any, error) {
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		all, err := s.Rules.List(ctx)
		return map[string]any{"rules": all}, err
	case http.MethodPut:
		var req rule.Application
		if err := s.readSmall(w, r, maxRulesBytes, &req); err != nil {
			return nil, err
		}
		applied, err := s.Rules.Apply(ctx, &req)
		if err == nil && !req.DryRun {
			var changes []string
			for _, a := range applied {
				changes = append(changes, a.Name+" "+a.Change)
			}
			s.noteRules(ctx, w, "rule apply", strings.Join(changes, ", "))(nil)
		}
		return map[string]any{"rules": applied}, err
	default:
		w.Header().Set("Allow", "GET, PUT")
		return nil, failf(http.StatusMethodNotAllowed, "rules take GET or PUT")
	}
}

func (s *server) deleteRule(ctx context.Context, w *response, r *http.Request) (any, error) {
	if err := s.readNoFields(w, r); err != nil {
		return nil, err
	}
	name := r.PathValue("name")
	end := s.noteRules(ctx, w, "rule delete", name)
	err := s.Rules.Delete(ctx, name)
	end(err)
	return map[string]string{"name": name}, err
}

// noteRules keeps readers from pushing changes out of the trail.
func (s *server) noteRules(ctx context.Context, w *response, what, detail string) (end func(error)) {
	if w.caller.IsAdmin {
		return s.Trail.Begin(ctx, w.request.RemoteAddr, what, detail)
	}
	return s.Trail.Note(ctx, w.request.RemoteAddr, what, detail)
}
