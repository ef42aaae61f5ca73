package api

import (
	"math"
	"testing"
	"time"
)

var fuzzNow = time.Unix(0, math.MaxInt64/2)

func FuzzAggregateRequest(f *testing.F) {
	f.Add([]byte(`{"series":["a{b=~\"c\"}",{"name":"b"}],"start":"2024-07-01 12:00","every":"1h30m","functions":["mean","last"]}`))
	f.Add([]byte(`{"series":["a"],"end":"now+5m","every":9223372036854775807,"functions":["count"],"timeout":"1s"}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var body aggregateJSON
		if decodeStrictly(text, &body, "body") != nil {
			return
		}
		req, err := body.parse(fuzzNow)
		if err != nil {
			return
		}
		if req.Start >= req.End || req.Every < 0 || req.Functions == 0 || len(req.Selectors)+len(req.Exact) == 0 {
			t.Fatalf("accepted %+v", req)
		}
		for _, at := range []int64{req.Start, req.End - 1} {
			if first, last := req.Of(at); first > at || last < at {
				t.Fatalf("the window of %d is from %d to %d", at, first, last)
			}
		}
	})
}

// A repeat of a delete is known by its digest, so that may not depend on when the request is read.
func FuzzDeleteRequest(f *testing.F) {
	f.Add([]byte(`{"series":["a{b=\"c\"}",{"name":"b","labels":{"k":"v"}}],"start":"now-1h","end":"now","id":"x"}`))
	f.Add([]byte(`{"series":["{b=\"\"}"],"start":"","end":null,"dry_run":true}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var body deleteJSON
		if decodeStrictly(text, &body, "body") != nil {
			return
		}
		d, err := body.parse(fuzzNow)
		if err != nil {
			return
		}
		if d.Start >= d.End || len(d.ID) > maxDeleteIDBytes || len(d.Selectors)+len(d.Exact) == 0 {
			t.Fatalf("accepted %+v", d)
		}
		if later, err := body.parse(fuzzNow.Add(time.Minute)); err == nil && later.Digest != d.Digest {
			t.Fatalf("%s has another digest a minute later", text)
		}
	})
}
