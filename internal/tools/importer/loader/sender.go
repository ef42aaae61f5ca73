package loader

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
)

// piece is the points of one series in a batch, with the line that each came from.
type piece struct {
	client.Points
	lines []int
}

// sender gathers points into batches, and reports the cluster's refusals by their lines in the file.
type sender struct {
	writer      *client.BulkWriter // nil when only checking
	spool       *spool             // in place of writer
	report      *Report
	batchPoints int
	series      map[uint64]struct{} // hashes of those seen

	pieces    []*piece
	points    int
	textBytes int
	capacity  int // points that the pieces were made for

	usualPiece int // a little over the mean length of the last batch's pieces
}

func (j *Job) newSender(ctx context.Context) *sender {
	s := &sender{report: j.Report, spool: j.spool, batchPoints: cmp.Or(j.RequestSize, client.DefaultBatchPoints), series: map[uint64]struct{}{}}
	if j.Client != nil && j.spool == nil {
		s.writer = j.Client.NewBulkWriter(ctx, client.BulkOptions{})
	}
	return s
}

// newPiece adds a series to the batch, expecting capacity points.
func (s *sender) newPiece(name string, labels map[string]string, capacity int) *piece {
	capacity = max(min(capacity, 2*s.batchPoints-s.capacity), 0)
	s.capacity += capacity
	p := &piece{lines: make([]int, 0, capacity), Points: client.Points{
		Series: client.Series{Name: name, Labels: labels}, T: make([]int64, 0, capacity), V: make([]float64, 0, capacity),
	}}
	s.pieces = append(s.pieces, p)
	return p
}

func (s *sender) add(p *piece, t int64, v float64, line int) {
	p.T, p.V, p.lines = append(p.T, t), append(p.V, v), append(p.lines, line)
	s.points++
}

// addText keeps a copy of the string.
func (s *sender) addText(p *piece, t int64, text string, line int) {
	if n := len(p.Text); n > 0 && p.Text[n-1] == text {
		text = p.Text[n-1]
	} else {
		text = strings.Clone(text)
	}
	p.Type, p.T, p.Text, p.lines = client.Text, append(p.T, t), append(p.Text, text), append(p.lines, line)
	s.points, s.textBytes = s.points+1, s.textBytes+len(text)
}

func (s *sender) full() bool {
	const pointBytes = 16
	return s.points+s.textBytes/pointBytes >= s.batchPoints || len(s.pieces) >= client.MaxBatchColumns
}

// flush sends the batch. Its pieces must not be added to again.
func (s *sender) flush() error {
	batch, lines, points := make([]client.Points, len(s.pieces)), make([][]int, len(s.pieces)), s.points
	for i, p := range s.pieces {
		batch[i], lines[i] = p.Points, p.lines
		s.report.cover(p.T)
		s.series[xxhash.Sum64String(p.Name+"\xff"+series.NewDevice(p.Labels)+string(p.Type))] = struct{}{}
		if s.report.Series = len(s.series); s.spool != nil {
			if err := s.spool.add(p); err != nil {
				return err
			}
		}
	}
	s.pieces, s.points, s.textBytes, s.capacity, s.usualPiece = nil, 0, 0, 0, points/max(len(batch), 1)*9/8
	if s.writer == nil || points == 0 {
		s.report.answered(points, client.WriteResult{}, nil, nil)
		return nil
	}
	s.report.Sent = true
	return s.writer.Send(batch, func(result client.WriteResult, refused *client.Error) {
		s.report.answered(points, result, refused, func(place int) int { return lineAt(lines, place) })
	})
}

// lineAt returns the line of a batch's point, counting both from 1, or 0 if there is no such point.
func lineAt(lines [][]int, place int) int {
	for _, l := range lines {
		if place >= 1 && place <= len(l) {
			return l[place-1]
		}
		place -= len(l)
	}
	return 0
}

// close sends what is left, unless the reading failed, and waits for every answer.
func (s *sender) close(readErr error) error {
	if readErr == nil {
		readErr = s.flush()
	}
	if s.writer == nil {
		return readErr
	}
	if _, err := s.writer.Close(); !errors.Is(err, client.RefusedPoints) {
		return cmp.Or(readErr, err)
	}
	return readErr
}
