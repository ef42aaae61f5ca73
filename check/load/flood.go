package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/check/history"
)

const (
	floodTime = 10 * time.Second
	// floodPatience covers the 503 of the largest write.
	floodPatience = 20 * time.Second
	crowdSize     = 100
)

// Flood overloads the nodes of a cluster on loopback, from other source addresses than the load's.
type Flood struct {
	*Plant
	ctx     context.Context
	over    context.Context // ends when the flood does
	clients []*http.Transport
	tasks   sync.WaitGroup

	mu     sync.Mutex
	result history.Overload
}

// Overload runs one of Flood's methods, and opens the load's own dashboards meanwhile. The load slows down,
// since at its full rate it would be more than a fair share of so few cores.
func (p *Plant) Overload(ctx context.Context, flood func(*Flood)) *history.Overload {
	f := &Flood{Plant: p, ctx: ctx}
	p.client.modest.Store(true)
	defer p.client.modest.Store(false)
	for i := range 1 + crowdSize {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(1+i))}}
		pool := &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: p.client.TLS, MaxIdleConnsPerHost: 1000}
		defer pool.CloseIdleConnections()
		f.clients = append(f.clients, pool)
	}
	flood(f)
	return &f.result
}

// run keeps up the tasks that start starts, and waits for their last requests.
func (f *Flood) run(start func()) {
	over, cancel := context.WithTimeout(f.ctx, floodTime)
	defer cancel()
	f.over = over
	f.atRate(2, func() {
		began := time.Now()
		outcome := f.send(f.clients[0], f.dashboard(), 0, nil)
		outcome.Wait = time.Since(began)
		f.note(&f.result.Dashboards, outcome)
	})
	start()
	f.tasks.Wait()
}

func (f *Flood) note(list *[]history.Outcome, outcome history.Outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	*list = append(*list, outcome)
}

// atRate starts a task so many times a second, however many are still running.
func (f *Flood) atRate(rate float64, task func()) {
	f.tasks.Go(func() {
		for due := time.Now(); sleep(f.over, time.Until(due)) && f.over.Err() == nil; {
			f.tasks.Go(task)
			due = due.Add(time.Duration(float64(time.Second) / rate))
		}
	})
}

// inLoops repeats a request on so many connections. After a refusal it waits far less than it is told to.
func (f *Flood) inLoops(connections int, request func() history.Outcome) {
	for range connections {
		f.tasks.Go(func() {
			for sleep(f.over, rand.N(500*time.Millisecond)) {
				f.note(&f.result.Flood, request())
			}
		})
	}
}

// send makes a request. It leaves after stay, unless that is zero, and reads the answer through any throttle.
func (f *Flood) send(client *http.Transport, c call, stay time.Duration, throttle func(io.Reader) io.Reader) history.Outcome {
	limit := floodPatience
	if stay != 0 {
		limit = stay
	}
	ctx, cancel := context.WithTimeout(f.ctx, limit)
	defer cancel()
	began := time.Now()
	response, err := f.client.open(ctx, client, http.MethodPost, f.client.pick().url+c.path, c.header(), c.body)
	outcome := history.Outcome{Wait: time.Since(began)}
	if err == nil {
		defer response.Body.Close()
		var body io.Reader = response.Body
		if throttle != nil && response.StatusCode == http.StatusOK {
			body = throttle(body)
		}
		outcome.Status = response.StatusCode
		err = judge(&outcome, c, response.Header, body)
	}
	if err != nil && stay != 0 && ctx.Err() != nil {
		outcome.Left = true
	} else if err != nil && outcome.Status == 0 {
		outcome.Code = err.Error()
	} else if err != nil {
		outcome.Wrong = err.Error()
	}
	return outcome
}

// judge reads an answer, and returns what is wrong with it.
func judge(outcome *history.Outcome, c call, header http.Header, body io.Reader) error {
	if outcome.Status == http.StatusOK && c.digest != 0 {
		digest, err := digestChart(body)
		if err == nil && digest != c.digest {
			err = fmt.Errorf("the answer to %s is not the one that the calm cluster gave", c.body)
		}
		return err
	}
	if outcome.Status < 300 {
		_, err := io.Copy(io.Discard, body)
		return err
	}
	text, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	var refusal struct{ Code string }
	err = json.Unmarshal(text, &refusal)
	outcome.Code = refusal.Code
	if refusal.Code == "overloaded" && header.Get("Retry-After") == "" {
		return fmt.Errorf("no Retry-After with %s", text)
	}
	return err
}

// capacity counts the requests a second that the nodes answer when they are just kept busy.
func (f *Flood) capacity(open int, next func() call) float64 {
	var answered atomic.Int64
	var askers sync.WaitGroup
	began := time.Now()
	for range open {
		askers.Go(func() {
			for time.Since(began) < 3*time.Second && f.ctx.Err() == nil {
				if f.send(f.clients[1], next(), 0, nil).Status/100 == 2 {
					answered.Add(1)
				}
			}
		})
	}
	askers.Wait()
	return max(1, float64(answered.Load())/time.Since(began).Seconds())
}

func (f *Flood) thriceCapacity(clients []*http.Transport, open int, next func() call) {
	f.result.Capacity = f.capacity(open, next)
	f.run(func() {
		f.atRate(3*f.result.Capacity, func() {
			f.note(&f.result.Flood, f.send(clients[rand.IntN(len(clients))], next(), 0, nil))
		})
	})
}

// Ordinary asks for three times the dashboards that the nodes can answer, as one client.
func (f *Flood) Ordinary() { f.thriceCapacity(f.clients[1:2], 4, f.dashboard) }

// Crowd does so as many clients.
func (f *Flood) Crowd() {
	f.result.Crowd = true
	f.thriceCapacity(f.clients[1:], 4, f.dashboard)
}

// Writes sends three times the live points that the nodes can store, in requests of 12,000.
func (f *Flood) Writes() {
	var lines []byte
	for device := range 200 {
		lines = fmt.Appendf(lines, "live,device=%d ", device)
		for field := range 60 {
			lines = fmt.Appendf(lines, "f%d=%.2f,", field, rand.Float64()*100)
		}
		lines = append(lines[:len(lines)-1], " TIME\n"...)
	}
	f.thriceCapacity(f.clients[1:2], 16, func() call {
		return call{path: "/write", contentType: "text/plain", body: bytes.ReplaceAll(lines, []byte("TIME"), fmt.Append(nil, time.Now().UnixNano()))}
	})
}

// heavy returns a chart that fills most of the budget, one that is past it, or an export of everything.
func (f *Flood) heavy() call {
	switch rand.IntN(10) {
	case 0:
		return f.overBudget
	case 1:
		return call{path: "/api/v1/export", contentType: "application/json", body: []byte(`{"series":["{_measurement=\"plant\"}"]}`)}
	}
	return f.huge[rand.IntN(len(f.huge))]
}

func (f *Flood) heavyOrNot() call { return []call{f.heavy(), f.dashboard()}[rand.IntN(2)] }

// Huge asks for the largest answers that there are.
func (f *Flood) Huge() {
	f.run(func() {
		f.inLoops(100, func() history.Outcome { return f.send(f.clients[1], f.heavy(), 0, nil) })
	})
}

// Abandoned asks, and hangs up within 300 ms.
func (f *Flood) Abandoned() {
	f.run(func() {
		f.inLoops(100, func() history.Outcome {
			return f.send(f.clients[1], f.heavyOrNot(), 1+rand.N(300*time.Millisecond), nil)
		})
	})
}

// SlowReaders reads answers at 2 kB/s until the flood is over, and then reads the rest.
func (f *Flood) SlowReaders() {
	f.run(func() {
		f.inLoops(100, func() history.Outcome {
			c := []call{f.huge[0], f.dashboard()}[rand.IntN(2)]
			return f.send(f.clients[1], c, 0, func(r io.Reader) io.Reader { return slowReader{r, f.over} })
		})
	})
}

type slowReader struct {
	io.Reader
	until context.Context
}

func (r slowReader) Read(p []byte) (int, error) {
	if len(p) > 200 && r.until.Err() == nil {
		sleep(r.until, 100*time.Millisecond)
		p = p[:200]
	}
	return r.Reader.Read(p)
}

// Backfill writes history as fast as the nodes take it, in bulk requests too long to be atomic and as shuffled
// lines. Afterwards it counts the points.
func (f *Flood) Backfill() {
	const bulkTicks, lineTicks = 25_000, 5000
	measurement := fmt.Sprintf("backfill-%08x", rand.Uint32())
	var devices, acknowledged, sent atomic.Int64
	f.run(func() {
		f.inLoops(24, func() history.Outcome {
			device, write, ticks := int(devices.Add(1)), bulkWalk, bulkTicks
			if device%2 == 0 {
				write, ticks = shuffledLines, lineTicks
			}
			sent.Add(int64(ticks * plantFields))
			outcome := f.send(f.clients[1], write(measurement, device, ticks), 0, nil)
			if outcome.Status == http.StatusNoContent {
				acknowledged.Add(int64(ticks * plantFields))
			}
			return outcome
		})
	})
	if n, err := f.count(f.ctx, measurement); err != nil || n < acknowledged.Load() || n > sent.Load() {
		f.note(&f.result.Flood, history.Outcome{Wrong: fmt.Sprintf("of %d points sent and %d acknowledged, %d are stored (error: %v)", sent.Load(), acknowledged.Load(), n, err)})
	}
}
