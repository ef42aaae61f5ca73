package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/internal/tools/fleet"
)

// sender waits 5 s for an answer, and tries again a second after any failure, whatever Retry-After says.
type sender struct {
	cluster     *cluster
	fleet       *fleet.Fleet
	first, node int
	token       string
	conn        net.Conn
	answers     *bufio.Reader
	request     []byte

	start, stored    int64 // the times of the points that have been confirmed
	waits            []time.Duration
	points, failures int
	behindAt         time.Time // when it last got an answer after its next request was due
}

func newSenders(ctx context.Context, c *cluster, turbines *fleet.Fleet) (senders []*sender, err error) {
	var tokens errgroup.Group
	tokens.SetLimit(64)
	for first := 0; first+*each <= *devices; first += *each {
		s := &sender{cluster: c, fleet: turbines, first: first, node: len(senders) % cmp.Or(*gateways, *nodes), token: sharedToken}
		if senders = append(senders, s); *named {
			tokens.Go(func() error { return s.getToken(ctx) })
		}
	}
	for i := range *spare {
		tokens.Go(func() error { return (&sender{cluster: c, first: *devices + i}).getToken(ctx) })
	}
	return senders, tokens.Wait()
}

func (s *sender) getToken(ctx context.Context) error {
	var scope []string
	for device := s.first; device < s.first+*each; device++ {
		scope = append(scope, fmt.Sprintf("{turbine=%q}", fleet.Turbine(device)))
	}
	var made map[string]string
	err := s.cluster.call(ctx, "/api/v1/admin/tokens", map[string]any{"name": fmt.Sprint("sender-", s.first), "write": scope}, &made)
	s.token = made["token"]
	return err
}

// run sends from some time to another, and counts from one between. A quarter of the senders are due at the same moment.
func (s *sender) run(ctx context.Context, began, from, until time.Time) {
	due := began.Add(rand.N(min(*warmUp/2, 4*time.Second)).Truncate(*every))
	if s.first / *each % 4 != 0 || *even {
		due = due.Add(rand.N(*every).Truncate(time.Millisecond))
	}
	s.start = due.Add(-*every).UnixNano()
	for s.stored = s.start; due.Before(until) && time.Now().Before(until); {
		time.Sleep(time.Until(due) - *every/4 - rand.N(*every/2)) // those that send together must not also encode together
		e := encoders.Get().(*encoder)
		request, points := e.request(s, due.UnixNano())
		s.request = append(s.request[:0], request...)
		encoders.Put(e)
		time.Sleep(time.Until(due))
		err := s.send(ctx)
		now := time.Now()
		if now.Sub(due) > *every {
			s.behindAt = now
		}
		if err != nil {
			s.failures++
			time.Sleep(time.Second)
			continue
		}
		if !due.Before(from) {
			s.points, s.waits = s.points+points, append(s.waits, now.Sub(due))
		}
		s.stored, due = due.UnixNano(), due.Add(*every)
	}
}

func (s *sender) send(ctx context.Context) (err error) {
	if s.conn == nil {
		dial := new(net.Dialer).DialContext
		if s.cluster.tls != nil {
			dial = (&tls.Dialer{Config: s.cluster.tls}).DialContext
		}
		if s.conn, err = dial(ctx, "tcp", s.cluster.addresses[s.node]); err != nil {
			return err
		}
		s.answers = bufio.NewReaderSize(s.conn, 512)
	}
	_ = s.conn.SetDeadline(time.Now().Add(5 * time.Second)) // the write reports a closed connection
	_, err = s.conn.Write(s.request)
	var answer *http.Response
	if err == nil {
		answer, err = http.ReadResponse(s.answers, nil)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, answer.Body)
		_ = answer.Body.Close()
	}
	if err != nil || answer.Close {
		_ = s.conn.Close()
		s.conn = nil
	}
	if err == nil && answer.StatusCode != http.StatusNoContent {
		err = fmt.Errorf("status %d", answer.StatusCode)
	}
	return err
}
