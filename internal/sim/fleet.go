package sim

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Fleet is a set of machines that run one program, and the faults that strike them.
type Fleet struct {
	World    *World
	Network  *Network
	Machines []*Machine
	// Counts says how often each fault, and each fault at each moment, has struck.
	Counts map[string]int
	// Moments are added to those of each Plan.
	Moments []string
	// Prolong, unless it is nil, has a Torment go on while it holds, for up to three times its time.
	Prolong func() bool

	program      Program
	out          io.Writer
	trap         *trap
	oneFastClock bool
	striking     int // faults that are not over
	healed       bool
	lost         *Machine // its disk lost data, which may not be repaired yet
	oldDisk      *Disk    // of lost, if that is how it lost data

	asides      cluster.NodeID
	listeners   map[string]*Sockets // by address
	connections []*connection       // between Sockets, by number
}

// Program is what runs on each machine.
type Program interface {
	// Run is the machine's process. If it returns, the machine starts it again soon.
	Run(ctx context.Context, m *Machine) error
	// Repaired reports whether a running machine has made up for all that its disk lost before it started.
	Repaired(m *Machine) bool
}

// Machine is one node's place in the world.
type Machine struct {
	ID     cluster.NodeID
	Disk   *Disk
	Starts int
	// MaxSkew is the furthest that its wall clock has been ahead.
	MaxSkew time.Duration
	// Jumps are the times at which its wall clock may have been wrong.
	Jumps []*Jump
	// These belong to the present process, which is nil while the machine is down.
	Process *Process
	Net     *Endpoint
	FS      vfs.FS
	Log     *slog.Logger

	fleet   *Fleet
	backups []*Disk
	busy    bool // a fault is keeping it down or paused
	retired bool
	wedged  func(cluster.GroupID) bool // nil if no replica is
	stop    context.CancelFunc
}

// NewFleet returns a fleet with no machines. SHARDLINE_SIM_LOG=1 prints what happens in it.
func NewFleet(w *World, program Program) *Fleet {
	f := &Fleet{World: w, Network: w.NewNetwork(), Counts: map[string]int{}, program: program, listeners: map[string]*Sockets{}}
	if os.Getenv("SHARDLINE_SIM_LOG") != "" {
		f.out = os.Stdout
	}
	return f
}

// Logf adds a line to the printed history.
func (f *Fleet) Logf(format string, args ...any) {
	if f.out != nil {
		_, _ = fmt.Fprintf(f.out, "%10.4f  %s\n", f.World.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// Add starts a machine with an empty disk and the next node ID.
func (f *Fleet) Add() *Machine {
	m := f.start(cluster.NodeID(len(f.Machines)+1), f.World.NewDisk())
	f.Machines = append(f.Machines, m)
	return m
}

const firstAside = 1000

// AddAside starts a machine that is not among Machines, so that no fault strikes it.
func (f *Fleet) AddAside(disk *Disk) *Machine {
	f.asides++
	return f.start(firstAside+f.asides, disk)
}

func (f *Fleet) start(id cluster.NodeID, disk *Disk) *Machine {
	m := &Machine{ID: id, Disk: disk, fleet: f, Log: slog.New(slog.DiscardHandler)}
	if f.out != nil {
		m.Log = slog.New(slog.NewTextHandler(f.out, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.TimeKey {
				return slog.String("t", fmt.Sprintf("%.4f", f.World.now.Seconds()))
			}
			return a
		}})).With("self", m.ID)
	}
	m.Start()
	return m
}

// Start starts the machine's program, unless it runs.
func (m *Machine) Start() {
	if m.Process != nil || m.retired {
		return
	}
	f, w := m.fleet, m.fleet.World
	p := w.NewProcess()
	m.Process, m.Net, m.FS = p, f.Network.Attach(m.ID, p), m.Disk.Mount(p)
	m.Net.OnCall = func(method string) { f.spring(m, method) }
	m.Disk.OnSync = func(path string) { f.spring(m, path) }
	m.Starts++
	m.wedged = nil
	ctx, stop := context.WithCancel(context.Background())
	m.stop = stop
	f.Logf("node %d starts", m.ID)
	p.Go(func() {
		err := f.program.Run(ctx, m)
		f.Logf("node %d exits: %v", m.ID, err)
		w.main.Go(func() {
			if m.Process == p {
				m.Kill()
				w.main.Sleep(w.Between(0, time.Second))
				if !m.busy {
					m.Start()
				}
			}
		})
	})
}

// Kill ends the machine's process. The disk keeps what was written, synced or not.
func (m *Machine) Kill() {
	if m.Process != nil {
		m.Net.Kill()
		m.Process = nil
	}
}

// Wedge keeps the chosen replicas from applying entries, until Wedge(nil) or a restart.
func (m *Machine) Wedge(chosen func(cluster.GroupID) bool) { m.wedged = chosen }

// Hinder is the consensus.Tuning.Hinder of the machine's program.
func (m *Machine) Hinder(group cluster.GroupID) {
	for m.wedged != nil && m.wedged(group) {
		m.Process.Sleep(pollInterval)
	}
}

// Isolate cuts the machine off from all others, in both directions.
func (m *Machine) Isolate() {
	for _, other := range m.fleet.Machines {
		m.fleet.Network.Cut(m.ID, other.ID)
		m.fleet.Network.Cut(other.ID, m.ID)
	}
}

// Retire turns the machine off for good.
func (m *Machine) Retire() {
	m.retired = true
	m.Kill()
}

// Reinstate undoes Retire, and leaves the machine down.
func (m *Machine) Reinstate() { m.retired = false }

// Backup keeps a copy of the disk, which a later fault may put back.
func (m *Machine) Backup() { m.backups = append(m.backups, m.Disk.Copy()) }

// InService returns the machines that are not retired.
func (f *Fleet) InService() []*Machine {
	return slices.DeleteFunc(slices.Clone(f.Machines), func(m *Machine) bool { return m.retired })
}

// Any returns a random machine that is not retired. It may be down.
func (f *Fleet) Any() *Machine {
	machines := f.InService()
	return machines[f.World.Rand.IntN(len(machines))]
}

// Must fails the run if err is not nil.
func (f *Fleet) Must(err error) {
	if err != nil {
		f.World.Failf("%v", err)
		f.Sleep(0) // the run ends here
	}
}

// Sleep lets time pass, from the main process.
func (f *Fleet) Sleep(d time.Duration) { f.World.main.Sleep(d) }

// Await polls until ok returns nil, and fails the run with its last error after limit.
func (f *Fleet) Await(limit time.Duration, ok func() error) {
	w := f.World
	for deadline := w.now + limit; ; w.main.Sleep(50 * time.Millisecond) {
		err := ok()
		if err == nil {
			return
		}
		if w.now > deadline {
			w.Failf("no progress in %v: %v", limit, err)
		}
	}
}
