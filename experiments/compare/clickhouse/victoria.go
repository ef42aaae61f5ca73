package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// loadVictoria imports the fleet's points in [start, end) under the name "points", a day of a series at a time.
func loadVictoria(ctx context.Context, v *rig.Victoria, f *fleet.Fleet, start, end int64) error {
	var senders errgroup.Group
	senders.SetLimit(4)
	for i := range f.Len() {
		senders.Go(func() error {
			var body bytes.Buffer
			for from := start; from < end; from += int64(24 * time.Hour) {
				times, values := f.Append(nil, nil, i, from, min(end, from+int64(24*time.Hour)))
				for k := range times {
					times[k] /= int64(time.Millisecond)
				}
				name := map[string]string{"__name__": "points", "series": strconv.Itoa(i)}
				if err := json.NewEncoder(&body).Encode(map[string]any{"metric": name, "timestamps": times, "values": values}); err != nil {
					return err
				}
			}
			_, err := post(ctx, v.URL+"/api/v1/import", &body)
			return err
		})
	}
	err := senders.Wait()
	if err == nil {
		_, err = post(ctx, v.URL+"/internal/force_flush", nil)
	}
	if err == nil {
		_, err = v.WaitIdle(ctx)
	}
	return err
}

// post returns the size of the answer.
func post(ctx context.Context, url string, body io.Reader) (int64, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, body)
	if err != nil {
		return 0, err
	}
	req.Header.Set("Accept-Encoding", "identity")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err
	}
	defer func() { _ = resp.Body.Close() }()
	if resp.StatusCode >= http.StatusMultipleChoices {
		text, _ := io.ReadAll(resp.Body)
		return 0, fmt.Errorf("%s: %.500s", resp.Status, text)
	}
	return io.Copy(io.Discard, resp.Body)
}
