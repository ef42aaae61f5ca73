package exec

import (
	"slices"
	"unsafe"

	"github.com/shardline/shardline/internal/sql/value"
)

const (
	// A statement draws on the budget in steps, so that statements seldom meet there.
	budgetStep = 32 << 10

	valueBytes = int(unsafe.Sizeof(value.Value{}))
	// rowBytes is a row's place in a list that grows.
	rowBytes = 2 * int(unsafe.Sizeof(row{}))
	// entryBytes is a key's place in a map.
	entryBytes = 64
	// streamBytes stands for the batch of a table or a table function that is being read.
	streamBytes = 64 << 10
)

// account is what one node holds.
type account struct {
	run   *run
	bytes int
}

func (r *run) newAccount() *account { return &account{run: r} }

func (a *account) take(bytes int) error {
	r := a.run
	if bytes > r.spare {
		if err := r.budget.Take(bytes + budgetStep); err != nil {
			return err
		}
		r.spare += bytes + budgetStep
	}
	r.spare, a.bytes = r.spare-bytes, a.bytes+bytes
	return nil
}

// Take and Give make the account a value.Memory.
func (a *account) Take(bytes int) error { return a.take(bytes) }

func (a *account) Give(bytes int) {
	r := a.run
	if r.spare, a.bytes = r.spare+bytes, a.bytes-bytes; r.spare > 2*budgetStep {
		r.budget.Give(r.spare - budgetStep)
		r.spare = budgetStep
	}
}

// close gives everything back. The account can be used again.
func (a *account) close() { a.Give(a.bytes) }

// peak counts a buffer that is used again and again, at its largest, until the statement ends.
type peak struct{ bytes int }

func (p *peak) reach(r *run, bytes int) error {
	if bytes <= p.bytes {
		return nil
	}
	grown := bytes - p.bytes
	p.bytes = bytes
	return r.lasting.take(grown)
}

func bytesOf(values []value.Value) (n int) {
	for _, v := range values {
		n += v.Bytes()
	}
	return n
}

// store keeps copies of rows.
type store struct {
	*account
	rows []row
	free []value.Value
}

func (s *store) add(r row) error {
	if err := s.take(rowBytes + bytesOf(r)); err != nil {
		return err
	}
	width := len(r)
	if len(s.free) < width {
		s.free = make([]value.Value, width*min(max(4, len(s.rows)/4), batchRows))
	}
	copy(s.free, r)
	s.rows, s.free = append(s.rows, s.free[:width:width]), s.free[width:]
	return nil
}

func (s *store) addAll(rows []row) error {
	for _, r := range rows {
		if err := s.add(r); err != nil {
			return err
		}
	}
	return nil
}

// A batch that a node makes is bounded in rows, in values, and in the bytes that its values point to.
const (
	batchRows   = 512
	batchValues = 16 << 10
	batchBytes  = 128 << 10
)

// output collects rows into batches.
type output struct {
	run    *run
	emit   sink
	width  int
	values []value.Value
	rows   []row
	count  int

	long  []int // the places of values that may be large, and that no other node counts
	bytes int
	peak  peak
}

// newOutput is for rows whose values may all outlast the batches that they came in.
func (r *run) newOutput(types []value.Type) *output {
	o := &output{run: r, width: len(types)}
	for place, of := range types {
		o.computes(place, of)
	}
	return o
}

// computes says that the values at a place are made for this output.
func (o *output) computes(place int, of value.Type) {
	if of.IsLong() {
		o.long = append(o.long, place)
	}
}

// next returns the room for another row, which holds any values. keep adds it to the batch.
func (o *output) next() row {
	end := (o.count + 1) * o.width
	if end > len(o.values) {
		o.values = slices.Grow(o.values, end-len(o.values))
		o.values = o.values[:cap(o.values)]
	}
	return o.values[end-o.width : end]
}

func (o *output) keep() error {
	for _, place := range o.long {
		if at := o.count*o.width + place; o.count == 0 || !o.values[at].Same(o.values[at-o.width]) {
			o.bytes += o.values[at].Bytes()
		}
	}
	if o.count++; o.count < batchRows && o.count*o.width < batchValues && o.bytes < batchBytes {
		return o.run.stopped()
	}
	return o.flush()
}

func (o *output) flush() error {
	if err := o.peak.reach(o.run, len(o.values)*valueBytes+o.count*rowBytes+o.bytes); err != nil {
		o.count = 0
		return err
	}
	if o.count < len(o.rows) { // the rest of a longer batch would stay in memory
		clear(o.values[o.count*o.width : len(o.rows)*o.width])
	}
	o.rows = o.rows[:0]
	for i := range o.count {
		o.rows = append(o.rows, o.values[i*o.width:(i+1)*o.width])
	}
	o.count, o.bytes = 0, 0
	return o.emit(o.rows)
}

// fill emits what produce keeps, also if that then fails. A limit may have enough with those rows, and never see the failure.
func (o *output) fill(emit sink, produce func() error) error {
	o.emit, o.count = emit, 0
	err := produce()
	if o.count > 0 {
		if err := o.flush(); err != nil {
			return err
		}
	}
	return err
}
