package holder

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/storage/space"
)

// mergeStepPoints is how many points a merge holds decoded.
const mergeStepPoints = 32 << 10

// Merge has the new files' holders make them, and returns them once they are durable.
func (s *Store) Merge(ctx context.Context, m *manifest.Merge) ([]manifest.Built, error) {
	if nodes := holdersOfInputs(m); m.Own && len(nodes) > 0 {
		files, err := s.mergeOnEach(ctx, m, nodes)
		if !errors.Is(err, errNoneMerged) {
			return files, err
		}
	}
	once := *m
	once.Own = false
	return s.mergeOnce(ctx, &once)
}

// mergeOnce has one holder fetch the inputs that it lacks and merge them. The others pull the new files.
func (s *Store) mergeOnce(ctx context.Context, m *manifest.Merge) ([]manifest.Built, error) {
	// Start from a different holder for each job, so that merges spread over them.
	turn := int(m.Job % uint64(len(m.Holders)))
	holders := append(m.Holders[turn:len(m.Holders):len(m.Holders)], m.Holders[:turn]...)
	if slices.Contains(holders, s.cfg.Net.Self()) { // its result then travels nowhere
		holders = slices.Insert(holders, 0, s.cfg.Net.Self())
	}
	node := s.cfg.Scatter.Peers.Rank(nearestInputs(m, holders))[0]
	reply, err := mergeMethod.Call(ctx, s.cfg.Net, node, m)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		s.cfg.Scatter.Peers.Failed(node)
	}
	if err != nil {
		return nil, err
	}
	return reply.Files, nil
}

func (s *Store) serveMerge(ctx context.Context, m *manifest.Merge) (*mergeReply, error) {
	if m.Own {
		end, err := s.beginOwnMerge(ctx, m)
		if err != nil {
			return nil, err
		}
		defer end()
	}
	merging := sched.Places(s.merging)
	if cluster.AnyOffloaded(m.Inputs) {
		merging = s.mergingRemote
	} else if m.Long {
		if err := s.mergingLong.Acquire(ctx, s.cfg.Runtime); err != nil {
			return nil, err
		}
		defer s.mergingLong.Release()
	}
	if err := merging.Acquire(ctx, s.cfg.Runtime); err != nil {
		return nil, err
	}
	defer merging.Release()
	if m.Gainless {
		if err := s.checkMergeSpace(m.Inputs); err != nil {
			return nil, err
		}
	}
	w := s.NewWriter(Job{
		Group: m.Group, Index: m.Job, Use: useOf(m), Copies: m.Copies, MaxPoints: m.MaxPoints, Sift: m.Sift,
		Cores: m.Cores, FirstSeq: m.FirstSeq, Own: m.Own, Format: m.Format,
		Holders: func(cluster.Span) []cluster.NodeID { return m.Holders },
	})
	err := s.Read(ctx, m.Inputs, func(files []*slice.File) error {
		mg := merger{Merge: m, files: files, out: w}
		return mg.run(ctx)
	})
	if err != nil {
		return nil, err
	}
	built, err := w.Close(ctx)
	return &mergeReply{Files: built}, err
}

func useOf(m *manifest.Merge) space.Use {
	if m.Gainless {
		return space.Merge
	}
	return space.Purge
}

// merger writes the series of one merge.
type merger struct {
	*manifest.Merge
	files []*slice.File
	out   *Writer

	part  sample.Part
	runs  []slice.Run
	holes []manifest.Holes
	t     []int64
	v     []float64
}

func (m *merger) run(ctx context.Context) error {
	copied := m.filesToCopyFrom()
	for i := range m.Series {
		series := &m.Series[i]
		if i > 0 && m.cutsBetween(m.Series[i-1].Series, series.Series) {
			if err := m.out.endFiles(ctx); err != nil {
				return err
			}
		}
		if err := m.findRuns(series); err != nil {
			return err
		}
		write := m.recode
		if len(series.Files) == 1 && copied[series.Files[0]] && m.keepsWhole(series) {
			write = m.copy
		}
		if err := write(ctx, series); err != nil {
			return err
		}
	}
	// A copied run was not checked, and its damage would now reach every holder. The check comes last, since a page
	// that was sound in the cache may have been read again from the disk.
	for i, f := range m.files {
		if !copied[i] && !m.mayHoldAnothersBytes(i) {
			continue
		}
		if err := f.Verify(m.Inputs[i].Checksum); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// mayHoldAnothersBytes reports whether only its whole checksum shows that an input is the right file.
func (m *merger) mayHoldAnothersBytes(input int) bool {
	ref := &m.Inputs[input]
	return m.Format >= slice.Version5 && ref.NeedsSalt() && !ref.Offloaded()
}

// cutsBetween reports whether two series must lie in different files.
func (m *merger) cutsBetween(before, after uint32) bool {
	next, _ := slices.BinarySearch(m.Cuts, before+1)
	return next < len(m.Cuts) && m.Cuts[next] <= after || before < m.Cut && m.Cut <= after
}

// filesToCopyFrom marks the inputs that are worth a check of all their bytes, as most of their runs stay as they are.
func (m *merger) filesToCopyFrom() []bool {
	alone := make([]int, len(m.files))
	for _, series := range m.Series {
		if len(series.Files) == 1 {
			alone[series.Files[0]]++
		}
	}
	marks := make([]bool, len(m.files))
	for i, f := range m.files {
		marks[i] = 2*alone[i] >= f.Len() && m.keepsFormat(f.Version()) && (m.Format < slice.Version5 || !m.Inputs[i].NeedsSalt())
	}
	return marks
}

// keepsFormat reports whether runs of some version are as the new files would have them.
func (m *merger) keepsFormat(version int) bool {
	if m.Format >= slice.Version4 {
		return slice.Version4 <= version && version <= m.Format
	}
	return slice.Version <= version && version < slice.Version4
}

func (m *merger) findRuns(series *manifest.MergeSeries) error {
	m.runs, m.holes = m.runs[:0], m.holes[:0]
	for _, i := range series.Files {
		run, err := m.files[i].Run(series.Series)
		if err != nil {
			return err
		}
		m.runs, m.holes = append(m.runs, run), append(m.holes, series.Hidden.In(m.Inputs[i].ID))
	}
	return nil
}

// keepsWhole reports whether a series' only run loses no point, and fits in a file.
func (m *merger) keepsWhole(series *manifest.MergeSeries) bool {
	if m.runs[0].SharesClock() && !m.Gainless { // the clock may have times that are to be purged
		return false
	}
	first, _ := m.runs[0].Span()
	return m.Clip == nil && first >= series.KeepFrom && len(m.holes[0]) == 0 && m.weigh(&m.runs[0]) <= 2*m.MaxPoints
}

// weigh is Writer.weigh for a run. Damage is left for its reader to find.
func (m *merger) weigh(run *slice.Run) int {
	if m.Format < slice.Version5 || !run.IsText() {
		return run.Len()
	}
	bytes, _ := run.ExtractedBytes()
	return int(manifest.Weight(int64(run.Len()), 1, int64(bytes)))
}

func (m *merger) copy(ctx context.Context, series *manifest.MergeSeries) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return m.out.Copy(ctx, m.Into(), series.Series, &m.runs[0])
}

func (m *merger) recode(ctx context.Context, series *manifest.MergeSeries) error {
	first, last := series.KeepFrom, int64(math.MaxInt64)
	if m.Clip != nil {
		first, last = max(first, m.Clip.First), m.Clip.Last
	}
	if first > last {
		return nil
	}
	m.part.ResetCut(m.runs, m.holes, nil, nil, first, last)
	if len(m.runs) > 0 && m.runs[0].IsText() {
		return m.recodeText(ctx, series.Series)
	}
	for i := 0; i < m.part.Len(); i += mergeStepPoints {
		m.t, m.v = m.part.AppendPoints(m.t[:0], m.v[:0], i, min(i+mergeStepPoints, m.part.Len()))
		if err := cmp.Or(m.part.Err(), ctx.Err()); err != nil {
			return err
		}
		if err := m.out.Add(ctx, m.Into(), series.Series, m.t, m.v); err != nil {
			return err
		}
	}
	return m.part.Err()
}
