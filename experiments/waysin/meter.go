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

// cost is what all nodes have spent.
type cost struct {
	took, cpu time.Duration
	written   int64
}

func (c *cost) add(more cost) {
	c.took += more.took
	c.cpu += more.cpu
	c.written += more.written
}

func (c *cost) per(points int) string {
	n := float64(points)
	return fmt.Sprintf("%4.0f ns and %5.1f bytes to disk for a point; %.0f s", float64(c.cpu)/n, float64(c.written)/n, c.took.Seconds())
}

// meter divides a cluster's cost into periods.
type meter struct {
	cluster *cluster
	last    cost
	lastAt  time.Time
}

// read returns the cost since the last reading.
func (m *meter) read() cost {
	now := cost{cpu: m.cluster.cpu(), written: m.cluster.written()}
	since := cost{time.Since(m.lastAt), now.cpu - m.last.cpu, now.written - m.last.written}
	m.last, m.lastAt = now, time.Now()
	return since
}

// sent returns all that the nodes have sent each other. Each is a zone. To ask costs them as much as a small seal, some of it
// afterwards, so it is no part of a reading.
func (c *cluster) sent(ctx context.Context) (bytes int64, _ error) {
	return c.sumMetric(ctx, "shardline_peer_sent_bytes_total")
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
