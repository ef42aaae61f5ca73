package load

import (
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/shardline/shardline/check/history"
)

// escortBoards have devices in enough groups for a request to go by way of hubs, on a cluster of 64 groups.
const escortBoards = 6

// escorts returns batches that make a request wide. Each has a new point, live or late, for every series of a board,
// and is sent only once. So all the replays and refusals in the answer belong to the batch that they go with.
func (l *Load) escorts() (escorts []request) {
	l.mu.Lock()
	boards := slices.Clone(l.few.light[max(len(l.few.light)-escortBoards, 0):])
	l.mu.Unlock()
	for _, b := range boards {
		var points []history.Point
		times := b.times(1, rand.IntN(2) == 0)
		for _, device := range rand.Perm(history.Devices) {
			points = append(points, b.readings(device, times)...)
		}
		escorts = append(escorts, l.encode(b, history.Write, points, nil))
	}
	return escorts
}

// withEscorts puts their lines last, so that the others keep their numbers.
func withEscorts(body []byte, escorts []request) []byte {
	body = slices.Clip(body)
	for _, e := range escorts {
		body = append(body, e.body...)
	}
	return body
}

// recordEscorts gives each a request of its own in the record, with the times and the fate of the one that was sent.
func (l *Load) recordEscorts(escorts []request, sent *history.Op) {
	for _, e := range escorts {
		op := &history.Op{
			ID: int(l.client.lastOp.Add(1)), Node: sent.Node, Call: sent.Call, Return: sent.Return,
			Question: history.Question{Kind: history.Write, Board: e.Board}, Batch: e.ID, Status: http.StatusNoContent,
		}
		if sent.Acknowledged() {
			e.board.remember(&e.board.acknowledged, e.Batch)
		} else {
			op.Status, op.Code, op.Error = sent.Status, sent.Code, sent.Error
		}
		l.client.Record.Op(op)
	}
}
