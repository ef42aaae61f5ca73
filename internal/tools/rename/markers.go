package rename

import (
	"context"
	"io"
	"slices"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
)

// A series' stale markers have a Move of their own, so that its values end under the new name where they did. They are no
// points, so nothing that users see counts them.

// IsOfMarkers reports whether the move has stale markers in place of points.
func (m *Move) IsOfMarkers() bool { return m.From.Type == client.Stale }

// OfPoints leaves out the moves of stale markers.
func OfPoints(moves []*Move) []*Move {
	return slices.DeleteFunc(slices.Clone(moves), (*Move).IsOfMarkers)
}

// eachMarkersExtent is eachExtent for stale markers, which only an export brings.
func eachMarkersExtent(ctx context.Context, cluster *client.Client, scope client.Scope, visit func(*Move) error) error {
	scope.Type, scope.Timeout = client.Stale, chart.MaxTimeout
	in, err := cluster.Export(ctx, scope)
	if err != nil {
		return err
	}
	defer in.Close()
	var moves []*Move
	for {
		row, err := in.Next()
		if err == io.EOF { //nolint:errorlint // a wrapped one is a broken connection
			break
		} else if err != nil {
			return err
		}
		if n := len(moves); n == 0 || keyOf(moves[n-1].From) != keyOf(row.Series) {
			moves = append(moves, &Move{From: row.Series, First: row.T[0]})
		}
		m := moves[len(moves)-1]
		m.Last, m.Points = row.T[len(row.T)-1], m.Points+int64(len(row.T))
	}
	for _, m := range moves {
		if err := visit(m); err != nil {
			return err
		}
	}
	return nil
}
