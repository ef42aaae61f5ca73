package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// A step ends after this much, which is the most that a change of leader loses.
	stepBytes = 128 << 20
	stepFiles = 256
	// stepWidth is how many of a step's files are under way at once.
	stepWidth = 4
	// planLife frees the plan of an action that has been given up.
	planLife = 10 * time.Minute
)

// plan divides the files that an action needs of one image into steps. Every node makes the same of one request.
type plan struct {
	image     *archive.Image
	selectors []selector.Selector
	steps     [][]*archive.File  // those that can be adopted come first
	spared    []retention.Spared // if there are any, they are one more step
	adoptable int
	defined   bool // the group has the image's series under their IDs
	bytes     int64
}

func newPlan(image *archive.Image, req *stepRequest) (*plan, error) {
	selectors, err := parseSelectors(req.Selectors)
	if err != nil {
		return nil, err
	}
	p := &plan{image: image, selectors: selectors}
	wanted := map[uint32]bool{}
	for i := range image.Series {
		wanted[image.Series[i].ID] = p.wants(image.Series[i].Name)
	}
	needed := func(run manifest.RunInfo) bool {
		return run.First <= req.Last && run.Last >= req.First &&
			slices.ContainsFunc(image.SeriesOf(&run), func(s archive.Series) bool { return wanted[s.ID] })
	}
	var whole, others []*archive.File
	for i := range image.Files {
		switch f := &image.Files[i]; {
		case f.Whole && req.Run != 0:
			whole = append(whole, f)
		case slices.ContainsFunc(f.Runs, needed):
			others = append(others, f)
		}
	}
	p.addSteps(whole)
	p.adoptable = len(p.steps)
	p.addSteps(others)
	if p.spared = p.wantedSpared(req); len(p.spared) > 0 {
		p.steps = append(p.steps, nil)
	}
	return p, nil
}

func (p *plan) wants(name series.Series) bool {
	return len(p.selectors) == 0 || slices.ContainsFunc(p.selectors, func(sel selector.Selector) bool { return sel.Matches(name) })
}

func (p *plan) addSteps(files []*archive.File) {
	for len(files) > 0 {
		n, bytes := 0, int64(0)
		for ; n < min(len(files), stepFiles) && (bytes < stepBytes || n < stepWidth); n++ {
			bytes += files[n].Ref.Size
		}
		p.steps, p.bytes, files = append(p.steps, files[:n]), p.bytes+bytes, files[n:]
	}
}

func (req *stepRequest) planKey() string {
	return fmt.Sprintf("%d %d %v %v %d %q %d %d", req.Ticket.ClusterID, req.Group, req.Entry, req.Verify, req.Run, req.Selectors, req.First, req.Last)
}

// planOf keeps a plan from one step to the next. The first step always reads the image, so that it is checked.
func (s *Service) planOf(ctx context.Context, req *stepRequest) (*plan, error) {
	key := req.planKey()
	s.mu.Lock()
	p := s.plans[key]
	s.mu.Unlock()
	if p != nil && req.Step > 0 {
		return p, nil
	}
	from, err := s.storeOf(ctx, &req.Ticket)
	if err != nil {
		return nil, err
	}
	blob := archive.ImageBlob(req.Ticket.ClusterID, req.Group, &req.Entry)
	shape := archive.Shape{Group: req.Group, Groups: req.Groups, SliceNanos: req.SliceNanos, FirstGroups: req.FirstGroups, Placement: req.Placement}
	image, err := archive.ReadImage(ctx, from, blob, shape)
	if err != nil {
		return nil, err
	}
	if p, err = newPlan(image, req); err != nil {
		return nil, err
	}
	if p.adoptable > 0 {
		numbered := make([]state.Numbered, len(image.Series))
		for i, one := range image.Series {
			numbered[i] = state.Numbered{ID: one.ID, Series: one.Name}
		}
		p.defined, err = s.Home.Define(ctx, req.Group, numbered)
		if err != nil {
			return nil, err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.plans[key] = p
	s.Runtime.Go(func() {
		_ = sched.Sleep(context.Background(), s.Runtime, planLife)
		s.dropPlan(key)
	})
	return p, nil
}

func (s *Service) dropPlan(key string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.plans, key)
}

func (s *Service) serveStep(ctx context.Context, req *stepRequest) (*stepReply, error) {
	if err := s.Home.Leads(req.Leader); err != nil {
		return nil, err
	}
	p, err := s.planOf(ctx, req)
	if archive.IsDamage(err) {
		return &stepReply{Unlisted: true, Problems: []string{fmt.Sprintf("%v: it lists the %d series of group %d", err, req.Entry.Series, req.Group)}}, nil
	}
	if err != nil {
		return nil, err
	}
	st := &step{Service: s, req: req, plan: p, reply: stepReply{Steps: uint32(len(p.steps))}}
	if err := st.run(ctx); err != nil {
		return nil, err
	}
	if req.Step >= st.reply.Steps {
		s.dropPlan(req.planKey())
	}
	return &st.reply, nil
}

// step is one step of a plan, on the leader that does it.
type step struct {
	*Service
	req   *stepRequest
	plan  *plan
	files []*archive.File

	mu    locks.Mutex[step]
	reply stepReply
}

func (st *step) run(ctx context.Context) error {
	if st.req.Step == 0 {
		st.reply.TotalBytes = st.plan.bytes
		// A live cluster's IDs are its own.
		if st.req.By.Epoch == 0 || len(st.req.Selectors) > 0 {
			return nil
		}
		return st.restoreDeleteIDs(ctx, st.plan.image)
	}
	if st.files = st.plan.steps[st.req.Step-1]; st.files == nil {
		return st.restoreSpared(ctx)
	}
	for _, f := range st.files {
		st.reply.Done.Files++
		st.reply.Done.Bytes += f.Ref.Size
	}
	if st.req.Verify {
		return st.eachFile(ctx, func(ctx context.Context, _ int, f *archive.File) error {
			return st.download(ctx, &st.req.Ticket, st.blobOf(f), io.Discard)
		})
	}
	if int(st.req.Step) <= st.plan.adoptable {
		if adopted, err := st.adopt(ctx); adopted || err != nil {
			return err
		}
		st.reply.Problems, st.reply.Lacking = nil, nil // they will be found again
	}
	return st.eachFile(ctx, st.rewrite)
}

func (st *step) blobOf(f *archive.File) archive.Blob {
	return archive.SliceBlob(st.req.Ticket.ClusterID, &f.Ref, f.Upload)
}

// eachFile goes on past missing and damaged files, and notes them.
func (st *step) eachFile(ctx context.Context, do func(ctx context.Context, i int, f *archive.File) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first error
	_ = sched.Each(st.Runtime, len(st.files), stepWidth, func(i int) error {
		err := ctx.Err()
		if err == nil {
			err = do(ctx, i, st.files[i])
		}
		st.mu.Lock()
		defer st.mu.Unlock()
		if archive.IsDamage(err) {
			st.reply.Lacking = append(st.reply.Lacking, st.files[i].Ref.ID)
			st.reply.Problems = append(st.reply.Problems, fmt.Sprintf("%v: %s", archive.AsDamage(err), st.plan.image.Describe(st.files[i])))
		} else if err != nil && first == nil {
			first = err
			cancel()
		}
		return nil
	})
	return first
}
