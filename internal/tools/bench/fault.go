package bench

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const (
	pause    = "pause"
	kill     = "kill"
	external = "external"

	busiestNode = -1
	eachNode    = -2

	// readyWithin is how long a restarted node may take to catch up.
	readyWithin = 2 * time.Minute
)

// Fault is something that happens to a node for a phase.
type Fault struct {
	action string
	node   int
}

// UnmarshalText reads "external", or pause or kill, a colon, and "busiest", "each" or a node's number.
func (f *Fault) UnmarshalText(text []byte) error {
	action, which, _ := strings.Cut(string(text), ":")
	node, err := strconv.Atoi(which)
	switch {
	case string(text) == external:
	case action != pause && action != kill:
		return fmt.Errorf("fault %q is not pause:NODE, kill:NODE or external", text)
	case which == "busiest":
		node = busiestNode
	case which == "each":
		node = eachNode
	case err != nil || node < 0:
		return fmt.Errorf("the node of fault %q is not busiest, each or a number", text)
	}
	*f = Fault{action, node}
	return nil
}

func (r *run) injectFaults(ctx context.Context) error {
	busiest := 0
	if len(r.phases) > 0 {
		busiest = r.phases[len(r.phases)-1].usage.BusiestNode
	}
	for _, f := range r.Faults {
		nodes := span{f.node, f.node + 1}
		switch f.node {
		case busiestNode:
			nodes = span{busiest, busiest + 1}
		case eachNode:
			nodes = span{0, len(r.target.urls)}
		}
		for node := nodes.from; node < nodes.to; node++ {
			if err := r.injectFault(ctx, f.action, node); err != nil {
				return fmt.Errorf("%s node %d: %w", f.action, node, err)
			}
		}
	}
	return nil
}

// injectFault runs a phase with the fault, and one for the recovery.
func (r *run) injectFault(ctx context.Context, action string, node int) error {
	nothing := func() error { return nil }
	name, cluster := fmt.Sprintf("%s node %d", action, node), r.target.Local
	begin, end, restore := nothing, nothing, nothing
	switch action {
	case pause:
		begin = func() error { return cluster.Signal(node, syscall.SIGSTOP) }
		end = func() error { return cluster.Signal(node, syscall.SIGCONT) }
	case kill:
		begin = func() error { cluster.KillNode(node); return nil }
		restore = func() error { return cluster.StartNode(node) }
	default:
		name = "external fault"
	}
	err := r.phase(ctx, phase{name: name, fault: true}, r.FaultFor, func(w *phase) error {
		if err := begin(); err != nil {
			return err
		}
		r.bursts.Go(func() { r.burst(ctx, r.Burst) })
		if action == pause {
			sleepUntil(ctx, w.end)
		}
		return end()
	})
	if err != nil {
		return err
	}
	return r.phase(ctx, phase{name: "after " + name}, r.RecoverFor, func(*phase) error {
		if err := restore(); err != nil || action == external {
			return err
		}
		return r.waitReady(ctx)
	})
}

func (r *run) waitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	for node := range r.target.urls {
		if err := r.target.Local.WaitReady(ctx, node); err != nil {
			return err
		}
	}
	return nil
}
