package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"github.com/shardline/shardline/experiments/compare/rig"
	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/tools/bench"
)

func get(address string) ([]byte, error) {
	resp, err := http.Get(address)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %.300s", resp.Status, data)
	}
	return data, err
}

type shardline struct {
	nodes *bench.Target
	every time.Duration
}

func (c *command) startShardline(ctx context.Context, dir string) (system, error) {
	nodes, err := c.StartNodes(ctx, rig.Copies, dir)
	return &shardline{nodes, c.Every}, err
}

func (s *shardline) target() *bench.Target { return s.nodes }
func (s *shardline) url() string           { return s.nodes.Local.URLs()[0] }
func (s *shardline) extra() (_, _ float64) { return 0, 0 }
func (s *shardline) stop()                 { s.nodes.Close() }

func (s *shardline) apply(ctx context.Context, notify string) error {
	file := fmt.Sprintf("rules:\n- {name: s, store: {series: '{_measurement=\"wide\"}', every: %v, functions: [mean, max, stddev], into: out}}\n", s.every)
	for i := range alerts {
		file += fmt.Sprintf("- {name: a%d, alert: {devices: '{_measurement=\"wide\"}', when: %s, for: %v}, notify: %q}\n", i, condition(i, "", " OR "), alertFor, notify)
	}
	_, err := (&admin.Client{URL: s.url()}).ApplyRules(ctx, &rule.Application{File: file})
	return err
}

func (s *shardline) lag(ctx context.Context) time.Duration {
	all, err := (&admin.Client{URL: s.url()}).Rules(ctx)
	if err != nil || len(all) == 0 {
		return 0
	}
	return all[len(all)-1].Lag
}

func (s *shardline) stored(context.Context) (int, error) {
	total := 0
	for field := range fields { // all at once would not fit a query's budget
		selector := fmt.Sprintf(`{_measurement="out",probe="",__name__=~"value_%d_(mean|max|stddev)"}`, field+1)
		data, err := get(s.url() + "/api/v1/table/aggregate.csv?functions=count&each=count&by=&series=" + url.QueryEscape(selector))
		if err != nil {
			return 0, err
		}
		for _, count := range regexp.MustCompile(`(?m),(\d+)\r?$`).FindAllSubmatch(data, -1) {
			n, _ := strconv.Atoi(string(count[1]))
			total += n
		}
	}
	return total, nil
}

type victoria struct {
	*rig.Victoria
	dir, alerter string
	every        time.Duration
	fleet        int // series
	vmalert      *exec.Cmd
}

func (c *command) startVictoria(ctx context.Context, dir string) (system, error) {
	if c.Port == 0 {
		return nil, fmt.Errorf("give --port: vmalert takes the next")
	}
	// By default it would hide the last 30 s from alerts.
	store, err := rig.StartVictoria(ctx, "victoria-metrics", filepath.Join(dir, "data"), c.Port, "-search.latencyOffset=1s")
	return &victoria{Victoria: store, dir: dir, alerter: fmt.Sprint("127.0.0.1:", c.Port+1), every: c.Every, fleet: c.Devices * fields}, err
}

func (v *victoria) target() *bench.Target           { return v.Target }
func (v *victoria) url() string                     { return v.URL }
func (*victoria) lag(context.Context) time.Duration { return 0 }

func (v *victoria) apply(ctx context.Context, notify string) error {
	file := "groups:\n- name: alerts\n  interval: 4s\n  rules:\n"
	for i := range alerts {
		file += fmt.Sprintf("  - {alert: a%d, expr: %s, for: %v}\n", i, condition(i, "wide_", " or "), alertFor)
	}
	file += fmt.Sprintf("- name: statistics\n  interval: %v\n  rules:\n", v.every)
	for field := 1; field <= fields; field++ {
		for _, function := range []string{"avg", "max", "stddev"} {
			file += fmt.Sprintf("  - {record: out_%d_%s, expr: '%[2]s_over_time(wide_value_%[1]d[%[3]ds])'}\n", field, function, int(v.every.Seconds()))
		}
	}
	path := filepath.Join(v.dir, "rules.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		return err
	}
	v.vmalert = exec.CommandContext(ctx, "vmalert", "-rule", path, "-datasource.url", v.URL, "-remoteWrite.url", v.URL, "-notifier.url", notify,
		"-httpListenAddr", v.alerter, "-remoteWrite.maxQueueSize", "10000000", "-loggerLevel", "ERROR")
	v.vmalert.Stderr = os.Stderr
	return v.vmalert.Start()
}

func (v *victoria) extra() (cpuSeconds, residentBytes float64) {
	metrics, _ := get("http://" + v.alerter + "/metrics")
	value := func(name string) (x float64) {
		if match := regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindSubmatch(metrics); match != nil {
			x, _ = strconv.ParseFloat(string(match[1]), 64)
		}
		return x
	}
	return value("process_cpu_seconds_total"), value("process_resident_memory_bytes")
}

func (v *victoria) stored(context.Context) (int, error) {
	data, err := get(v.URL + "/api/v1/series/count")
	var answer struct{ Data []int }
	if err == nil {
		err = json.Unmarshal(data, &answer)
	}
	if err != nil || len(answer.Data) == 0 {
		return 0, err
	}
	return answer.Data[0] - v.fleet, nil // with a few of alerts and probes
}

func (v *victoria) stop() {
	if v.vmalert != nil && v.vmalert.Process != nil {
		_ = v.vmalert.Process.Kill()
		_ = v.vmalert.Wait()
	}
	v.Stop()
}
