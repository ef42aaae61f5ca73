// Package activity keeps who is asking a node for what: its running queries, and what its clients have lately cost.
package activity

import "time"

//go:generate go tool msgp -file report.go -o report_gen.go -io=false -tests=false
//msgp:vartuple Report Query Client Usage
//msgp:ignore Top Missing

// Report is the activity of one node, or of several.
type Report struct {
	Running      []Query  `json:"running"` // the oldest MostRunning, oldest first
	RunningCount int64    `json:"running_count"`
	Clients      []Client `json:"clients"` // those that lead by cost, refusals, written bytes or requests, the costliest first
	Others       Usage    `json:"others"`  // of all other clients
}

// Query is a query in progress.
type Query struct {
	Node   string        `json:"node"`
	Client string        `json:"client"`
	Route  string        `json:"route"`
	Asks   string        `json:"asks"`
	Age    time.Duration `json:"age_ns"`
}

// Client is one sender of requests.
type Client struct {
	Name  string `json:"name"`
	Usage Usage  `json:"usage"`
}

// Usage is what some requests that have ended came to.
type Usage struct {
	Requests int64         `json:"requests"`
	Refused  int64         `json:"refused"` // with 503
	Errors   int64         `json:"errors"`  // with any other status from 400 up
	Waited   time.Duration `json:"waited_ns"`
	// Cores and Disk are the time that their queries took on all nodes, whether or not those were answered.
	Cores        time.Duration `json:"cores_ns"`
	Disk         time.Duration `json:"disk_ns"`
	WrittenBytes int64         `json:"written_bytes"` // as they were sent
}

// Top is the activity of a cluster.
type Top struct {
	Report
	Window  time.Duration `json:"window_ns"` // the most that Clients look back
	Nodes   int           `json:"nodes"`     // that it covers
	Missing []Missing     `json:"missing"`
}

// Missing is a node whose activity is unknown.
type Missing struct {
	Node string `json:"node"`
	Why  string `json:"why"`
}
