package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// surveyor is the first reading of a table. Each of its watches accounts for one side of the file, and names what it cannot.
type surveyor struct {
	*job
	table   *table
	times   *timeline
	columns []*column

	shape   *shapeWatch
	breaks  *breakWatch
	tags    *tagWatch
	names   *nameWatch
	repeats *repeats
	rivals  *rivalWatch

	dated  bool // the times are dates, and not counts
	device []byte

	firstDevice     string
	firstDeviceRows int
}

// survey reads the whole table, and returns the columns that hold numbers, or why it cannot be stored as it is.
func (j *job) survey(t *table, times *timeline) ([]*column, error) {
	columns := make([]*column, len(t.values))
	for i, c := range t.values {
		columns[i] = &column{index: c, name: t.name(c), decimal: '.', remarks: remarkHeading.MatchString(t.name(c))}
	}
	s := &surveyor{
		job: j, table: t, times: times, columns: columns, dated: len(t.sample) > 0 && times.isDate(t.time.text(&t.sample[0])),
		shape: newShapeWatch(t), breaks: newBreakWatch(t), tags: newTagWatch(t), names: newNameWatch(t, columns, times, &j.Options),
		repeats: newRepeats(t), rivals: newRivalWatch(timeFinder{t, &j.Options, times}, columns),
	}
	if err := t.rows(checking, s.observe); err != nil {
		return nil, err
	}
	if err := s.checkRows(); err != nil {
		return nil, err
	}
	if err := s.settleTimes(); err != nil {
		return nil, err
	}
	if err := s.checkColumns(); err != nil {
		return nil, err
	}
	kept, err := j.keepNumeric(slices.DeleteFunc(slices.Clone(columns), func(c *column) bool { return t.isBookkeeping(c.name) }))
	if err != nil {
		return nil, err
	}
	if err := j.settleDecimals(kept, s.firstDeviceRows, t.likelyDot); err != nil {
		return nil, err
	}
	return kept, s.crossCheck()
}

func (s *surveyor) observe(r *row) error {
	t, when := s.table, s.table.time.text(r)
	if why := t.misshapen(r); why != "" {
		if _, timed := s.times.glance(when); !timed && !r.cut {
			return s.breaks.observeUntimed(r)
		}
		s.shape.overfull.keepFirst(r.line*oneIf(!r.cut), why)
		return nil
	}
	if err := t.time.checkNumbers(r, s.times); err != nil {
		return err
	}
	isCaption := s.dated && isPlainNumber(when) && len(filledCells(r)) == 1
	if isCaption || !s.times.observe(when, r.line) {
		return s.breaks.observeUntimed(r)
	}
	if !t.typed && s.shape.endsInsideNumber(r) {
		t.lastNumberCut = true
		return nil
	}
	s.report.Rows++
	for _, c := range s.columns {
		c.observe(r, s.times)
	}
	if err := s.tags.observe(r, s.columns); err != nil {
		return fmt.Errorf("%s %d: %w", s.times.place, r.line, err)
	}
	s.device = t.appendDevice(s.device[:0], r)
	s.observeReadings(r)
	s.times.wholeDays.observe(s.device)
	s.shape.observe(r, s.columns)
	s.repeats.observe(r, when)
	s.names.observe(r, s.device)
	s.rivals.observe(r)
	return s.breaks.observe(r)
}

func (s *surveyor) observeReadings(r *row) {
	if s.firstDeviceRows == 0 {
		s.firstDevice = string(s.device)
	}
	if s.firstDevice == string(s.device) {
		s.firstDeviceRows++
		for _, c := range s.columns {
			c.observeReading(r)
		}
	}
}

func (s *surveyor) checkRows() error {
	switch wide := s.shape.overfull; {
	case s.report.Rows == 0 && wide.line > 0:
		return fmt.Errorf("line %d has %s, and no row fits them: see --delimiter and --heading-line", wide.line, wide.text)
	case s.report.Rows == 0:
		return errors.New("no row has a time that import can read: see --time-column and --time-format")
	case !s.table.typed && !s.RaggedRows:
		if err := s.shape.check(s.columns); err != nil {
			return err
		}
	}
	return s.tags.check(&s.Options, s.report)
}

func (s *surveyor) settleTimes() error {
	t := s.table
	if err := s.rivals.check(); err != nil {
		return err
	}
	if err := s.times.settle(t.names(t.time.columns()), s.report); err != nil {
		return err
	}
	if err := s.times.settleOrigin(t.timeHeadings(), s.Epoch != "", s.report); err != nil {
		return err
	}
	if err := s.rivals.checkZoneFlag(); err != nil {
		return err
	}
	if err := s.times.settleZone(t.statedZones(s.breaks.zones), s.report); err != nil {
		return err
	}
	if s.RepeatedHour != "" && s.times.clock.zone == nil {
		return errors.New("--repeated-hour needs --timezone")
	}
	return nil
}

func (s *surveyor) checkColumns() error {
	for _, c := range s.columns {
		if slices.Contains(s.table.zoneColumns, c.index) {
			continue
		}
		if err := c.checkReadable(s.times.place); err != nil {
			return err
		}
		if err := c.checkGarbled(s.times.place); err != nil && s.names.variesWithinDevice(c) {
			return err
		}
	}
	if s.SkipTagCheck {
		return nil
	}
	return cmp.Or(s.breaks.check(s.times.place), s.names.check(), s.repeats.check(s.columns, s.times))
}

// crossCheck holds each row's instant against the rest of the file. That needs the date order and the zone, and so a reading of its own.
func (s *surveyor) crossCheck() error {
	t, times := s.table, s.times
	var turns *turnWatch
	if !s.SkipTagCheck {
		turns = newTurnWatch(t, s.columns, &s.Options)
	}
	witnesses := s.rivals.zoneWitnesses()
	if turns == nil && witnesses == nil && (!times.local || !times.clock.changes()) {
		return nil
	}
	times.rewind()
	err := t.rows(checking, func(r *row) error {
		s.device = t.appendDevice(s.device[:0], r)
		when := t.time.text(r)
		at, err := times.instant(when, s.device)
		if errors.As(err, &clockChangeError{}) {
			return fmt.Errorf("%s %d: %q %w", times.place, r.line, when, err)
		} else if err != nil || t.misshapen(r) != "" {
			return nil //nolint:nilerr // the last reading lists the row
		}
		if turns != nil {
			turns.observe(r, s.device, at)
		}
		for _, witness := range witnesses {
			if err := witness(r, at); err != nil {
				return fmt.Errorf("%s %d: %w", times.place, r.line, err)
			}
		}
		return nil
	})
	if err != nil || turns == nil {
		return err
	}
	return turns.check()
}
