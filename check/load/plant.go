package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	plantDevices, plantFields = 20, 10
	plantTicks                = 20_000
	plantTick                 = int64(10 * time.Millisecond)
	plantEpoch                = int64(1_600_000_000e9)
)

// Plant is 200 series that never change, and the answers that a calm cluster gave about them. It is what
// an overload reads.
type Plant struct {
	client           *Client
	dashboards, huge []call
	overBudget       call
}

// call is a request that may be sent many times.
type call struct {
	path, contentType string
	body              []byte
	digest            uint64 // of a chart's answer, or zero if it is not compared
}

// NewPlant stores the series, and asks each question once.
func NewPlant(ctx context.Context, client *Client) (*Plant, error) {
	p := &Plant{client: client, overBudget: plantChart(0, plantTicks)}
	for device := range plantDevices {
		if _, err := p.calmly(ctx, bulkWalk("plant", device, plantTicks)); err != nil {
			return nil, err
		}
	}
	if _, err := p.calmly(ctx, call{path: "/api/v1/admin/seal"}); err != nil {
		return nil, err
	}
	for range 8 {
		p.dashboards = append(p.dashboards, plantChart(rand.Int64N(plantTicks/10*plantTick), 1500))
	}
	p.huge = []call{plantChart(0, 3000), plantChart(plantTick, 4000)}
	for _, calls := range [][]call{p.dashboards, p.huge} {
		for i := range calls {
			answer, err := p.calmly(ctx, calls[i])
			if err != nil {
				return nil, err
			}
			calls[i].digest, _ = digestChart(bytes.NewReader(answer)) // reading memory cannot fail
		}
	}
	return p, nil
}

// calmly makes a request that must succeed.
func (p *Plant) calmly(ctx context.Context, c call) ([]byte, error) {
	r, answer, err := p.client.roundTrip(ctx, p.client.pick(), http.MethodPost, c.path, c.header(), c.body)
	if err == nil && r.status >= 300 {
		err = fmt.Errorf("%s: %d %s", c.path, r.status, answer)
	}
	return answer, err
}

func (c call) header() http.Header { return http.Header{"Content-Type": {c.contentType}} }

func (p *Plant) dashboard() call { return p.dashboards[rand.IntN(len(p.dashboards))] }

// count returns the number of points that a measurement has.
func (p *Plant) count(ctx context.Context, measurement string) (int64, error) {
	body, err := p.calmly(ctx, chartOf(measurement, 0, 3))
	if err != nil {
		return 0, err
	}
	var answer struct {
		Series []struct {
			Raw int64 `json:"raw_points"`
		}
	}
	err = json.Unmarshal(body, &answer)
	var total int64
	for _, s := range answer.Series {
		total += s.Raw
	}
	return total, err
}

func plantChart(skip int64, points int) call { return chartOf("plant", skip, points) }

func chartOf(measurement string, skip int64, points int) call {
	return call{path: "/api/v1/chart", contentType: "application/json", body: fmt.Appendf(nil,
		`{"series":["{_measurement=\"%s\"}"],"start":%d,"end":%d,"points":%d}`, measurement, plantEpoch+skip, 2*plantEpoch, points)}
}

// digestChart hashes a JSON answer from the comma after its snapshot on.
func digestChart(answer io.Reader) (uint64, error) {
	for b := []byte{0}; b[0] != ','; {
		if _, err := io.ReadFull(answer, b); err != nil {
			return 0, err
		}
	}
	hash := xxhash.New()
	_, err := io.Copy(hash, answer)
	return hash.Sum64(), err
}

// bulkWalk writes a random walk for each field of a device, as Arrow.
func bulkWalk(measurement string, device, ticks int) call {
	var body bytes.Buffer
	w := arrowio.NewWriter(&body, arrowio.Header{})
	labels := series.NewDevice(map[string]string{"_measurement": measurement, "device": strconv.Itoa(device)})
	t, v := make([]int64, ticks), make([]float64, ticks)
	for field := range plantFields {
		level := 0.0
		for i := range t {
			level += rand.NormFloat64()
			t[i], v[i] = plantEpoch+int64(i)*plantTick, math.Round(level*10)/100
		}
		must(w.WritePoints(series.Series{Name: "f" + strconv.Itoa(field), Device: labels}, t, v))
	}
	must(w.Close())
	return call{path: "/api/v1/bulk", contentType: arrowio.ContentType, body: body.Bytes()}
}

// shuffledLines writes as many points as bulkWalk, out of order and at uneven times.
func shuffledLines(measurement string, device, ticks int) call {
	var body []byte
	for _, i := range rand.Perm(ticks) {
		body = fmt.Appendf(body, "%s,device=%d", measurement, device)
		for field, separator := 0, byte(' '); field < plantFields; field, separator = field+1, ',' {
			body = strconv.AppendInt(append(body, separator, 'f', '0'+byte(field), '='), rand.Int64N(100), 10)
		}
		body = fmt.Appendf(body, " %d\n", plantEpoch+int64(i)*plantTick+rand.Int64N(plantTick))
	}
	return call{path: "/api/v2/write", body: body}
}
