package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"

	"github.com/shardline/shardline/internal/api/arrowio"
)

// store sends a request, or its halves in turn if it is too large for a node. It answers as for one request.
func (w *BulkWriter) store(b *bulk) (WriteResult, error) {
	if err := b.out.Close(); err != nil {
		return WriteResult{}, err
	}
	size := int64(b.body.Len())
	if limit := w.mostBytes.Load(); limit == 0 || size <= limit || b.points < 2 {
		result, err := w.client.postBulk(w.ctx, b)
		if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Status != http.StatusRequestEntityTooLarge || b.points < 2 {
			return result, err
		}
		w.mostBytes.Store(size * 3 / 4)
	}
	halves, err := b.halves()
	if err != nil {
		return WriteResult{}, err
	}
	var sum outcome
	for i, half := range halves {
		result, err := w.store(half)
		if err != nil && !errors.Is(err, RefusedPoints) {
			return WriteResult{}, err
		}
		_ = sum.add(result, err, i*halves[0].points)
	}
	return sum.result()
}

// halves divides a closed request by its points.
func (b *bulk) halves() (halves [2]*bulk, _ error) {
	first := b.points / 2
	halves[0], halves[1] = newBulk(first, b.header), newBulk(first+1, b.header)
	in, err := arrowio.NewReader(bytes.NewReader(b.body.Bytes()))
	if err != nil {
		return halves, err
	}
	for {
		row, err := in.Next()
		if errors.Is(err, io.EOF) {
			return halves, nil
		} else if err != nil {
			return halves, err
		}
		bounds := [3]int{0, min(len(row.T), first-halves[0].points), len(row.T)}
		for i, half := range halves {
			switch from, to := bounds[i], bounds[i+1]; {
			case from == to:
			case row.Text != nil:
				err = half.out.WriteText(row.Series, row.T[from:to], row.Text[from:to])
			default:
				err = half.out.WriteTyped(row.Series, in.Type, row.T[from:to], row.V[from:to])
			}
			if half.points += bounds[i+1] - bounds[i]; err != nil {
				return halves, err
			}
		}
	}
}
