package api

import (
	"context"
	"errors"
	"net/url"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/api/chartjson"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/chart"
)

func TestABugInStoringABulkWriteEndsOnlyThat(t *testing.T) {
	h := startAsNode(t, Config{}, vetting(func() error { panic("a bug") }))
	h.want(h.do("POST /api/v1/bulk", streamOf(10, 1)), 503, "a bug")
}

func TestABugInADeleteWithProgressEndsOnlyThat(t *testing.T) {
	h := startAsNode(t, Config{}, func(b *Backend) {
		b.Delete = func(context.Context, *chart.Deletion, func(chart.Deleted)) (chart.Deleted, error) { panic("a bug") }
	})
	if r := h.do("POST /api/v1/admin/delete", `{"series":["a"],"start":"2020-01-01","end":"2021-01-01"}`, "Accept", progressType); !strings.Contains(r.body, "a bug") {
		t.Errorf("got %d %s", r.status, r.body)
	}
}

func TestABugInEncodingIsRaisedInTheRequest(t *testing.T) {
	chunks := &jsonSource{chunks: make([]chartjson.Chunk, 3), width: 2, onCore: func(func()) { panic("a bug") }}
	defer chunks.close()
	if bug := catch(func() { chunks.next() }); bug == nil {
		t.Error("the bug is lost")
	}
}

func TestLargeParsesWaitForTheCores(t *testing.T) {
	cores := gate.NewCores(sched.Real, 2)
	h := startAsNode(t, Config{Turns: cores}, nil)
	first, _ := cores.Take(t.Context(), admission.Flow{Class: admission.Parses}, 0)
	second, _ := cores.Take(t.Context(), admission.Flow{Class: admission.Parses}, 0)
	defer second.Leave()

	const pattern = `a{b=~"c+"}`
	h.want(h.chartOf(pattern), 200)
	h.want(h.do("GET /api/v1/series?"+url.Values{"match": strings.Fields(strings.Repeat(pattern+" ", 20))}.Encode(), ""), 503, "overloaded")
	h.want(h.do("POST /api/v1/export", `{"series":[`+strings.Repeat(`"a{b=~'c+'}",`, 20)+`"a"]}`), 503, "overloaded")

	answered := make(chan reply, 1)
	go func() { // Expect keeps it with net/http, also on a new connection
		answered <- h.do("POST /api/v1/write", string(snappy.Encode(nil, make([]byte, largeText))), "Expect", "100-continue")
	}()
	eventually(t, "a remote write waits or ends", func() bool { return cores.Waiters() > 0 || len(answered) > 0 })
	if len(answered) > 0 {
		t.Error("a large remote write was decoded on no turn")
	}
	first.Leave()
	h.want(<-answered, 400)
}

func TestASealSaysThatAGroupHasNoMajority(t *testing.T) {
	t.Parallel()
	h := startAsNode(t, Config{}, func(b *Backend) {
		b.Leaderless = func(context.Context) error { return errors.New("group 3 has no leader") }
		b.Seal = func(ctx context.Context) error { return sched.Sleep(ctx, sched.Real, 6*leaderlessPatience) }
	})
	h.want(h.do("POST /api/v1/admin/seal", ""), 503, "group 3 has no leader")
}
