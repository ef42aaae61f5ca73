package promises

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/sim"
)

// openJob is a cluster in which one job has stored its files, and is kept from logging them.
type openJob struct {
	*rig
	gateway *sim.Machine
	first   int64 // the time of the first point

	picks    func(method string, file cluster.FileRef) bool // the calls whose answers are held
	job      cluster.FileID
	holders  []cluster.NodeID
	released bool

	points, sum int // that the cluster must have in the end
}

// heldCalls keeps the answers to a job's calls from it.
type heldCalls struct {
	rpc.Network
	*openJob
	process *sim.Process
}

func (h heldCalls) Call(ctx context.Context, to cluster.NodeID, method string, request []byte) ([]byte, error) {
	var file cluster.FileRef
	if _, rest, err := msgp.ReadArrayHeaderBytes(request); err == nil && method == "holder.Pull" {
		_, _ = file.UnmarshalMsg(rest)
	}
	reply, err := h.Network.Call(ctx, to, method, request)
	if err != nil || h.released || h.picks == nil || !h.picks(method, file) {
		return reply, err
	}
	if h.job = cmp.Or(h.job, file.ID); h.job != file.ID || len(h.holders) == cluster.Copies {
		return reply, nil
	}
	switch method {
	default:
		h.holders = append(h.holders, to)
	case "offload.Upload":
		h.holders = h.usualHolders()
	case "holder.Merge":
		var merge manifest.Merge
		_, err = merge.UnmarshalMsg(request)
		h.holders = merge.Holders
	}
	inTurn := file.Offloaded() || method == "backup.Load"
	for !h.released && (!inTurn || len(h.holders) == cluster.Copies) {
		h.process.Sleep(10 * time.Millisecond)
	}
	return reply, err
}

func pullsOf(kind cluster.FileKind) func(string, cluster.FileRef) bool {
	return func(method string, file cluster.FileRef) bool {
		return method == "holder.Pull" && file.ID.Kind() == kind
	}
}

func callsOf(name string) func(string, cluster.FileRef) bool {
	return func(method string, _ cluster.FileRef) bool { return method == name }
}

const openJobDevices = 4

// rows returns the points from one place to another, of each device.
func (j *openJob) rows(from, to int, value float64) (rows []chart.Line) {
	for d := range openJobDevices {
		row := chart.Line{Series: series.Series{Name: "open", Device: device(d)}}
		for i := from; i < to; i++ {
			row.T, row.V = append(row.T, j.first+int64(i)), append(row.V, value)
		}
		rows = append(rows, row)
	}
	return rows
}

// add writes so many more points to each device.
func (j *openJob) add(points int) {
	var b batch.Builder
	for _, row := range j.rows(j.points/openJobDevices, j.points/openJobDevices+points, 1) {
		b.AddColumn(row.Series.Device, row.Series.Name, row.T, row.V, 0)
	}
	j.points, j.sum = j.points+b.Points(), j.sum+b.Points()
	j.do(func(ctx context.Context, n *node.Node) error {
		_, err := n.Writer.Write(ctx, b.Split(len(j.topologies[0].Groups)))
		return err
	})
}

func (j *openJob) do(f func(context.Context, *node.Node) error) {
	j.Await(recoveryLimit, func() error { return j.on(j.gateway, recoveryLimit, f) })
}

func (j *openJob) addAndSeal() {
	j.add(2)
	j.do(func(ctx context.Context, n *node.Node) error { return n.Leaders.Seal(ctx) })
}

func (j *openJob) replace() {
	j.addAndSeal()
	next, sent := eachRow(j.rows(0, 2, 2)), 0
	err := j.on(j.gateway, recoveryLimit, func(ctx context.Context, n *node.Node) error {
		_, err := n.Replace(ctx, &chart.Replacement{Next: func() (*chart.Line, series.Type, error) {
			if sent++; sent == openJobDevices {
				for j.holders = j.usualHolders(); !j.released; {
					j.gateway.Process.Sleep(10 * time.Millisecond)
				}
			}
			return next()
		}}, 1)
		return err
	})
	if err == nil {
		j.sum *= 2
	} else {
		j.Counts["replacements that failed"]++
	}
}

func (j *openJob) offload() {
	j.Must(j.changeOffload(j.gateway, offloadTo(coldStore)))
	j.awaitOffload(j.gateway)
}

// jobKinds each set off a job, which the test then holds.
var jobKinds = []struct {
	name   string
	groups int
	run    func(*openJob)
}{
	{"seal", 1, func(j *openJob) {
		j.picks = pullsOf(cluster.SliceFile)
		j.addAndSeal()
	}},
	{"bulk write", 1, func(j *openJob) {
		j.picks = pullsOf(cluster.SliceFile)
		j.add(bulkPoints)
	}},
	{"replacement", 1, (*openJob).replace},
	{"restore", 1, func(j *openJob) {
		j.addAndSeal()
		j.mustBackUp()
		j.startOver()
		j.picks = callsOf("backup.Load")
		j.do(func(ctx context.Context, n *node.Node) error {
			_, err := n.Backups.Do(ctx, &backups.Request{Action: backups.Restore, Store: backupPlace}, ignoreProgress)
			return err
		})
	}},
	{"merge", 1, func(j *openJob) {
		for j.picks = callsOf("holder.Merge"); len(j.holders) == 0; {
			j.addAndSeal()
		}
	}},
	{"copy of the state", 1, func(j *openJob) {
		j.picks = pullsOf(cluster.StateFile)
		j.addAndSeal()
	}},
	{"shelving", 1, func(j *openJob) {
		for j.picks = pullsOf(cluster.ManifestFile); len(j.holders) == 0; j.first = j.windowBefore(j.first) {
			j.addAndSeal()
			j.Sleep(2 * time.Second)
		}
	}},
	{"transfer", 2, func(j *openJob) {
		j.add(4 * bulkPoints)
		j.Sleep(30 * time.Second)
		j.picks = pullsOf(cluster.SliceFile)
		j.moveAllTo(0)
	}},
	{"split", 1, func(j *openJob) {
		j.addAndSeal()
		j.Sleep(30 * time.Second)
		j.picks = callsOf("holder.Merge")
		j.announceSplit(j.gateway)
	}},
	{"upload", 1, func(j *openJob) {
		j.addAndSeal()
		j.picks = callsOf("offload.Upload")
		j.offload()
	}},
	{"recall", 1, func(j *openJob) {
		j.addAndSeal()
		j.offload()
		j.picks = pullsOf(cluster.SliceFile)
		j.Must(j.changeOffload(j.gateway, admin.OffloadChange{Off: true}))
		j.awaitOffload(j.gateway)
	}},
}

// memberChanges each take one holder away. They return once an operator may go on to the next.
var memberChanges = []struct {
	name    string
	orderly bool // no request may fail
	take    func(*openJob, *sim.Machine)
}{
	{"removal", true, func(j *openJob, m *sim.Machine) {
		j.Await(recoveryLimit, func() error { return errors.Join(j.changeNode(m, admin.Drain), j.changeNode(m, admin.Remove)) })
		m.Retire()
	}},
	{"drain", true, func(j *openJob, m *sim.Machine) {
		j.Await(recoveryLimit, func() error { return j.changeNode(m, admin.Drain) })
		j.Await(recoveryLimit, j.settled)
		m.Retire()
		j.World.Main().Go(func() { j.Await(recoveryLimit, func() error { return j.changeNode(m, admin.Remove) }) })
	}},
	{"empty disk", true, func(j *openJob, m *sim.Machine) {
		m.Kill()
		m.Disk = j.World.NewDisk()
		m.Start()
		j.Await(recoveryLimit, j.ready)
	}},
	{"death", false, func(j *openJob, m *sim.Machine) {
		m.Retire()
		j.awaitLayout(func(t *cluster.Topology) bool { return t.Node(m.ID).State == cluster.Dead })
		j.Await(recoveryLimit, j.settled)
	}},
	{"override", false, func(j *openJob, m *sim.Machine) {
		j.overrideOne(m)
		j.Await(recoveryLimit, j.settled)
	}},
}

// startOver puts an empty cluster in the place of this one.
func (j *openJob) startOver() {
	for _, m := range j.Machines {
		m.Kill()
	}
	j.Sleep(time.Minute)
	clear(j.created)
	for _, m := range j.Machines {
		m.Disk = j.World.NewDisk()
		m.Start()
	}
	j.Await(recoveryLimit, j.settled)
}

// windowBefore returns the start of an earlier window whose holders have no replica of group 0, if there is one nearby. A change
// of replicas brings an election, which ends most jobs anyway.
func (j *openJob) windowBefore(at int64) int64 {
	t := j.topology()
	holders, window := placement.NewHolders(t), cluster.WindowOf(at, t.SliceNanos)-1
	for range 100 {
		if slices.ContainsFunc(holders.Of(0, window), func(n cluster.NodeID) bool { return slices.Contains(t.Groups[0].Replicas, n) }) {
			window--
		}
	}
	return window * t.SliceNanos
}

func (j *openJob) usualHolders() []cluster.NodeID {
	t := j.topology()
	return placement.NewHolders(t).Of(0, cluster.WindowOf(j.first, t.SliceNanos))
}

func (j *openJob) hasAllPoints() error {
	var lines []chart.Line
	err := j.on(j.gateway, requestLimit, func(ctx context.Context, n *node.Node) error {
		scope := &chart.Scope{Selectors: []string{"open"}, Start: math.MinInt64, End: math.MaxInt64}
		return n.Query.Export(ctx, scope, func(string) error { return nil }, collect(&lines))
	})
	var points, sum int
	for _, line := range lines {
		for _, v := range line.V {
			points, sum = points+1, sum+int(v)
		}
	}
	if err == nil && (points != j.points || sum != j.sum) {
		j.World.Failf("%d points add up to %d, want %d and %d", points, sum, j.points, j.sum)
	}
	return err
}

// holdTime is less than the time after which a job gives up on its holders.
const holdTime = 28 * time.Second

// besideAnOpenJob calls strike with the holders of a job's file while that is held. Every other cluster is not yet upgraded.
func besideAnOpenJob(seed uint64, groups int, run func(*openJob), strike func(*openJob, []*sim.Machine)) sim.Result {
	size := shape{nodes: 12, groups: groups, windows: 4, filePoints: 1 << 20}
	if seed%2 == 0 {
		size.release = cluster.OldestVersion
	}
	return simulateShape(seed, func(*sim.World) shape { return size }, func(r *rig) {
		j := &openJob{rig: r, gateway: r.Machines[r.topology().Groups[0].Replicas[0]-1]}
		r.deadAfter, r.homeTuning.RecentSpan, r.homeTuning.ManifestBytes = 3*time.Second, 1, 1024
		r.wrapNet = func(m *sim.Machine) rpc.Network { return heldCalls{m.Net, j, m.Process} }
		j.startOver()
		j.first = j.windowBefore(sim.Epoch.Add(-r.World.Between(0, 1000*time.Hour)).UnixNano())
		ended := r.aside(func() { run(j) })
		r.Await(recoveryLimit, func() error {
			if len(j.holders) < cluster.Copies {
				return fmt.Errorf("the job has stored %d copies", len(j.holders))
			}
			return nil
		})
		var victims []*sim.Machine
		for _, id := range j.holders {
			if id != j.gateway.ID {
				victims = append(victims, r.Machines[id-1])
			}
		}
		struck := r.aside(func() { strike(j, victims); j.released = true })
		for until := r.World.Now() + holdTime; !j.released && r.World.Now() < until; {
			r.Sleep(100 * time.Millisecond)
		}
		j.released = true
		struck()
		ended()
		r.Sleep(5 * time.Second)
		r.Await(time.Minute, j.hasAllPoints)
		r.Await(recoveryLimit, r.settled)
	})
}

// All holders of a file that is not yet logged go, one after the other.
func TestEveryJobOutlastsEveryChangeOfMembers(t *testing.T) {
	t.Parallel()
	for _, kind := range jobKinds {
		for _, change := range memberChanges {
			t.Run(kind.name+"/"+change.name, func(t *testing.T) {
				t.Parallel()
				totals := sim.Seeds(t, 2, func(seed uint64) sim.Result {
					return besideAnOpenJob(seed, kind.groups, kind.run, func(j *openJob, holders []*sim.Machine) {
						for _, m := range holders {
							change.take(j, m)
						}
					})
				})
				if change.orderly && totals["replacements that failed"] > 0 {
					t.Error("a replacement failed")
				}
			})
		}
	}
}

// Two holders die while a seal waits, and the third as soon as the seal is logged.
func TestAJobMakesUpForItsLostCopiesBeforeItIsLogged(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 4, func(seed uint64) sim.Result {
		return besideAnOpenJob(seed, 1, jobKinds[0].run, func(j *openJob, holders []*sim.Machine) {
			holders[0].Retire()
			holders[1].Retire()
			j.Sleep(holdTime / 2)
			for j.released = true; j.nodes[j.leaderOf(0).Process].Home.LocalStats(0).LastSeal == 0; {
				j.Sleep(100 * time.Microsecond)
			}
			holders[2].Retire()
		})
	})
}

// The new leader has yet to learn where the steps' files lie.
func TestARemovalWaitsForAReplacementThatAnotherLeaderBegan(t *testing.T) {
	t.Parallel()
	sim.Seeds(t, 2, func(seed uint64) sim.Result {
		result := besideAnOpenJob(2*seed+1, 1, (*openJob).replace, func(j *openJob, holders []*sim.Machine) {
			j.gateway.Isolate()
			j.Sleep(time.Second)
			j.Network.Heal()
			for _, m := range holders {
				memberChanges[0].take(j, m)
			}
		})
		if result.Counts["replacements that failed"] > 0 {
			result.Err = errors.New("the replacement failed")
		}
		return result
	})
}
