// Package backups holds what an operator asks about backups, and the answers.
package backups

import (
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// Action is something to do with a store of backups.
type Action string

// The actions.
const (
	Create  Action = "create"
	List    Action = "list"
	Verify  Action = "verify"
	Prune   Action = "prune"
	Restore Action = "restore"
)

// Request asks for an action. Each field says which actions it is for.
type Request struct {
	Action Action   `json:"action"`
	Store  Location `json:"store"`
	// Backup names one backup. Without it, Verify and Restore take the newest of a cluster that is not in doubt.
	// Prune drops just that one.
	Backup string `json:"backup,omitempty"`
	// BusyRate is the bytes a second that a node may move while it serves queries.
	BusyRate int64 `json:"busy_rate,omitempty"`
	// Attempt is that of the last Progress, when a request is repeated because its node has failed. At first it is random, or empty.
	Attempt string `json:"attempt,omitempty"`

	Recheck  bool `json:"recheck,omitempty"`   // Create: read the files that the store has already, and replace damaged ones
	TakeOver bool `json:"take_over,omitempty"` // Create: become the store's owner in place of a copy of this cluster, or of its own later self

	Keep       int           `json:"keep,omitempty"`           // Prune: so many of the cluster's newest stay
	KeepWithin time.Duration `json:"keep_within_ns,omitempty"` // Prune: and those this close to its newest
	Unlisted   bool          `json:"unlisted,omitempty"`       // Prune: also drop the backups of earlier releases that are not listed, so that their files can go
	DryRun     chart.DryRun  `json:"dry_run,omitempty"`        // Prune

	Selectors []string    `json:"series,omitempty"` // Restore: only these, into a live cluster
	Start     chart.Bound `json:"start,omitzero"`
	End       chart.Bound `json:"end,omitzero"`
	Tokens    bool        `json:"tokens,omitempty"` // Restore: named tokens and groups too
	// Notify says whether restored alerts go to their Alertmanagers. A whole restore needs it if any of them has one.
	Notify  *bool `json:"notify,omitempty"`
	Abandon bool  `json:"abandon,omitempty"` // Restore: only give up the one that is unfinished
}

// DefaultBusyRate is a quarter of a gigabit link.
const DefaultBusyRate = 32 << 20

// Progress is where an action stands.
type Progress struct {
	Backup  string `json:"backup,omitempty"`
	Attempt string `json:"attempt,omitempty"`
	Phase   string `json:"phase"`
	Done    int64  `json:"done_bytes"`
	Total   int64  `json:"total_bytes"`
	Trouble string `json:"trouble,omitempty"` // the store's failure, while it is being tried again
}

// Summary describes one whole backup.
type Summary struct {
	ID      string        `json:"id"`
	Cluster string        `json:"cluster_id"`
	Taken   time.Time     `json:"taken"`
	Groups  int           `json:"groups"`
	Slice   time.Duration `json:"slice_ns"`
	Series  int64         `json:"series"`
	Files   int64         `json:"files"`
	Bytes   int64         `json:"bytes"`
	Damage  string        `json:"damage,omitempty"` // why it cannot be read; only the first three are then known, or only ID
}

// MaxProblems is how many problems a Result lists.
const MaxProblems = 1000

// Result is what came of an action. With any problem, it has failed.
type Result struct {
	// Backups is all of them for List, the dropped ones for Prune, and otherwise the one that the action was about.
	Backups []Summary `json:"backups"`
	// Files and Bytes were uploaded, read or deleted.
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
	// HiddenBytes stands for Bytes when a prune's store keeps what is deleted, as old versions.
	HiddenBytes int64 `json:"hidden_bytes,omitempty"`
	// Points is what a restore wrote point by point, beside the files that it copied whole.
	Points       Points       `json:"points,omitzero"`
	Range        *chart.Range `json:"range,omitempty"` // that a restore covered
	Notes        []string     `json:"notes,omitempty"`
	Problems     []string     `json:"problems,omitempty"`
	ProblemCount int          `json:"problem_count,omitempty"`
}

// AddProblems counts all of them, and lists as many as fit.
func (r *Result) AddProblems(problems ...string) {
	r.ProblemCount += len(problems)
	r.Problems = append(r.Problems, problems[:min(len(problems), MaxProblems-len(r.Problems))]...)
}
