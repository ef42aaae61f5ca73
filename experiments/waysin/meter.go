package main

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// cost is what all nodes have spent. Each node is a zone, so all that they send each other crosses zones.
type cost struct {
	took, cpu     time.Duration
	written, sent int64
}

func (c *cost) add(more cost) {
	c.took += more.took
	c.cpu += more.cpu
	c.written += more.written
	c.sent += more.sent
}

func (c *cost) per(points int) string {
	n := float64(points)
	return fmt.Sprintf("%4.0f ns, %5.1f bytes to disk and %5.1f between zones for a point; %.0f s",
		float64(c.cpu)/n, float64(c.written)/n, float64(c.sent)/n, c.took.Seconds())
}

// meter divides a cluster's cost into periods. It leaves out the CPU time of its own readings.
type meter struct {
	read func() cost // returns the cost since the last reading
	err  error       // the first
}

func (c *cluster) newMeter(ctx context.Context) *meter {
	m := new(meter)
	var last cost
	var lastAt time.Time
	m.read = func() cost {
		now := cost{cpu: c.cpu(), written: c.written()}
		sent, err := c.sumMetric(ctx, "shardline_peer_sent_bytes_total")
		if m.err == nil {
			m.err = err
		}
		since := cost{time.Since(lastAt), now.cpu - last.cpu, now.written - last.written, sent - last.sent}
		last, lastAt = cost{cpu: c.cpu(), written: now.written, sent: sent}, time.Now()
		return since
	}
	m.read()
	return m
}

// sumMetric adds up a metric over its labels and the nodes.
func (c *cluster) sumMetric(ctx context.Context, name string) (sum int64, err error) {
	scheme, _, _ := strings.Cut(c.url, "//")
	for _, address := range c.addresses[:*nodes] {
		value, err := c.metric(ctx, scheme+"//"+address+"/metrics", name)
		if err != nil {
			return 0, err
		}
		sum += int64(value)
	}
	return sum, nil
}

func (c *cluster) metric(ctx context.Context, url, name string) (sum float64, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+sharedToken)
	request.Header.Set("Accept-Encoding", "identity")
	answer, err := c.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("%s: %s", url, answer.Status)
	}
	lines := bufio.NewScanner(answer.Body)
	for lines.Scan() {
		if line := lines.Text(); strings.HasPrefix(line, name+" ") || strings.HasPrefix(line, name+"{") {
			value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64)
			if err != nil {
				return 0, err
			}
			sum += value
		}
	}
	return sum, lines.Err()
}
