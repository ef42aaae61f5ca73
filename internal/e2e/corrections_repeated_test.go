package e2e

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/shardline/shardline/client"
)

// lostAnswer is a transport that loses the first replacement or its answer, and then calls a function.
type lostAnswer struct {
	arrives   bool
	forgotten bool // by the time of the repeat
	meanwhile func()
	lost      atomic.Bool
}

func (l *lostAnswer) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.forgotten {
		r.Header.Del("X-Shardline-Replacement")
	}
	if r.URL.Path != "/api/v1/admin/replace" || l.lost.Swap(true) {
		return http.DefaultTransport.RoundTrip(r)
	}
	if l.arrives {
		if resp, err := http.DefaultTransport.RoundTrip(r); err != nil || resp.Body.Close() != nil {
			return nil, err
		}
	} else if _, err := io.Copy(io.Discard, r.Body); err != nil {
		return nil, err
	}
	l.meanwhile()
	return nil, io.ErrUnexpectedEOF
}

func TestAReplacementThatTheClientRepeatsErasesNoLaterWrite(t *testing.T) {
	t.Parallel()
	s, stored := newSite(t, 1), plainStore{}
	for name, arrives := range map[string]bool{"arrives": true, "forgotten": true, "lost": false} {
		field := client.Series{Name: name, Labels: map[string]string{"_measurement": "m", "site": "north", "turbine": "T1"}}
		at := func(step int64) int64 { return correctedFrom + step*correctedStep }
		write := func(step int64) {
			must(s.client.WriteBulk(t.Context(), []client.Points{{Series: field, T: []int64{at(step)}, V: []float64{7}}}))
		}
		key := "m,site=north,turbine=T1 " + name
		write(1)
		link := &lostAnswer{arrives: arrives, forgotten: name == "forgotten", meanwhile: func() {
			if arrives {
				write(2)
				stored.put(key, at(2), "7")
			}
			must(s.client.Delete(t.Context(), client.Deletion{Selectors: []string{name}, Start: "2000-01-01", End: "2000-01-02"}))
			if err := s.client.Seal(t.Context()); err != nil {
				t.Error(err)
			}
		}}
		through := must(client.New(client.Config{URLs: s.URLs(), Transport: link}))
		_, err := through.Replace(t.Context(), &client.Replacement{Points: []client.Points{{Series: field, T: []int64{at(0), at(3)}, V: []float64{1, 1}}}})
		if (err != nil) != link.forgotten || errors.Is(err, client.Conflict) != link.forgotten {
			t.Errorf("%s: got %v", name, err)
		}
		stored.put(key, at(0), "1")
		stored.put(key, at(3), "1")
		s.wantStored("", stored)
	}
}
