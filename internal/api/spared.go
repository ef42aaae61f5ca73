package api

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/leaders"
)

// moveSparedJSON is the body of a request that gives the values which retention has spared to other series.
type moveSparedJSON struct {
	Series  []string            `json:"series"`
	Devices []map[string]string `json:"devices"`
	Start   chart.Bound         `json:"start"`
	End     chart.Bound         `json:"end"`
	Name    string              `json:"name"`
	Labels  map[string]string   `json:"labels"`
	DueBy   int64               `json:"due_by"`
	DryRun  bool                `json:"dry_run"`
	Ahead   bool                `json:"ahead"`
}

// sparedJSON is a spared value.
type sparedJSON struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels"`
	Type   string            `json:"type,omitempty"`
	T      int64             `json:"t"`
	First  *int64            `json:"first,omitempty"` // no expired point of the series is earlier
	V      *float64          `json:"v,omitempty"`
	Text   *string           `json:"text,omitempty"`
}

func (in *moveSparedJSON) parse(now time.Time) (*leaders.SparedRequest, error) {
	times, err := chart.ParseRange(in.Start, in.End, now)
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	if len(in.Series) == 0 {
		return nil, badField("series", "give at least one selector")
	}
	if err := new(selector.Budget).AddSelectors(in.Series...); err != nil {
		return nil, badField("series", "%v", err)
	}
	pick := &leaders.SparedRequest{Selectors: in.Series, First: times.Start, Last: times.Last(), Clock: in.DueBy}
	for _, labels := range in.Devices {
		pick.Devices = append(pick.Devices, series.NewDevice(labels))
	}
	slices.Sort(pick.Devices)
	return pick, nil
}

func (s *server) moveSpared(w *response, r *http.Request) error {
	var body moveSparedJSON
	pick, _, err := readQuery(s, w, r, &body, body.parse)
	if err != nil {
		return err
	}
	baton, err := positiveParam(r.URL.Query(), "baton")
	switch {
	case err != nil:
		return err
	case s.Batons == nil:
		return errNotJoined
	case body.DryRun:
		return s.listSpared(w, r, pick)
	case baton == 0:
		return badField("baton", "it is required")
	}
	var answer struct {
		Values  int    `json:"values"`
		Waiting string `json:"waiting,omitempty"`
	}
	var waiting []series.Series
	if renaming := (series.Renaming{Name: body.Name, Labels: body.Labels}); body.Ahead {
		waiting, err = s.Batons.SendLost(r.Context(), baton, *pick, renaming)
	} else {
		answer.Values, err = s.Batons.MoveSpared(r.Context(), baton, *pick, renaming)
	}
	if len(waiting) > 0 {
		answer.Waiting = waiting[0].String()
	}
	if err == nil {
		w.json(http.StatusOK, answer)
	}
	return err
}

func (s *server) listSpared(w *response, r *http.Request, pick *leaders.SparedRequest) error {
	values, err := s.Batons.ListSpared(r.Context(), *pick)
	if err != nil {
		return err
	}
	records, err := s.Batons.LostOf(r.Context(), nil, *pick)
	if err != nil {
		return err
	}
	firsts := map[series.Series]*int64{}
	for _, lost := range records {
		if len(lost.Undeleted) > 0 {
			firsts[lost.Series] = &lost.Undeleted[0].First
		}
	}
	list := make([]sparedJSON, len(values))
	for i, v := range values {
		list[i] = sparedJSON{Name: series.Field(v.Series.Name), Labels: maps.Collect(series.Labels(v.Series.Device)), T: v.Value.T, First: firsts[v.Series]}
		if series.IsText(v.Series.Name) {
			list[i].Type, list[i].Text = "text", &v.Value.Text
		} else if series.IsStale(v.Series.Name) {
			list[i].Type = "stale"
		} else {
			list[i].V = &v.Value.V
		}
	}
	w.json(http.StatusOK, map[string]any{"values": len(list), "spared": list})
	return nil
}
