package source

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

const (
	// Each list of devices takes the nodes a pass over all the table's series.
	firstDevices, laterDevices = 10_000, 50_000
	sampleDevices              = 1000
	devicesPerPage             = 2000
	listedDeviceBytes          = 400
)

// Scan reads the table's rows by export, with those of one device together and in time order.
func (t *Table) Scan(ctx context.Context, columns []int) (tree.Rows, error) {
	return Stream(len(columns), func(out *Sink) error {
		if t.Empty() {
			return nil
		}
		s := newScan(t, columns, out)
		if len(s.fields) == 1 {
			return s.streamOneField(ctx)
		}
		defer s.page.reset(0)
		return s.joinFields(ctx)
	}), nil
}

// scan is one reading of a table.
//
// An export brings one field of all devices after another, and a row needs all fields of one device. So a scan reads pages that
// fit its memory. If the whole table does not, it takes fewer devices at a time, and then less of one device's time.
type scan struct {
	*Table
	joiner
	fields []int // the columns that are read
	page   page
	room   int // for the next page. It starts small, as the reader may want only a few rows
}

func newScan(t *Table, columns []int, out *Sink) *scan {
	s := &scan{Table: t, fields: t.Fields(), page: page{memory: t.Snapshot.Memory}, room: t.Snapshot.pageRoom(t.Snapshot.PageBytes / 8)}
	if t.Required != nil {
		s.fields = slices.DeleteFunc(s.fields, func(c int) bool { return !slices.Contains(t.Required, c) && !slices.Contains(columns, c) })
	}
	s.joiner = newJoiner(t, s.fields, columns, out)
	return s
}

// pageRoom is at most what is wanted.
func (s *Snapshot) pageRoom(wanted int) int {
	return max(1, min(wanted, s.PageBytes, s.Memory.PageBytes()))
}

// export calls take with each piece of the fields that are read, until that returns false.
func (s *scan) export(ctx context.Context, scope client.Scope, take func(*client.Export, client.Points) (bool, error)) (whole bool, _ error) {
	e, err := s.Snapshot.Client.Export(ctx, scope)
	if err != nil {
		return false, err
	}
	defer e.Close()
	for {
		points, err := e.Next()
		if errors.Is(err, io.EOF) {
			return true, nil
		} else if err != nil {
			return false, err
		}
		if s.uses[MemberOf(points.Series)] == nil {
			continue
		}
		if more, err := take(e, points); !more || err != nil {
			return false, err
		}
	}
}

// streamOneField is the one scan that hands over rows while its export is open. It pauses that whenever its reader does.
func (s *scan) streamOneField(ctx context.Context) error {
	held := value.Account{Of: s.Snapshot.Memory}
	defer held.Close()
	_, err := s.export(ctx, s.Scope(s.fields), func(e *client.Export, points client.Points) (bool, error) {
		if err := held.Hold(pointsBytes(points)); err != nil {
			return false, err
		}
		paused := make(chan struct{})
		idle := time.AfterFunc(s.Snapshot.Patience, func() {
			defer close(paused)
			e.Pause()
		})
		defer func() {
			if !idle.Stop() {
				<-paused
			}
		}()
		return true, s.join(points.Labels, []client.Points{points})
	})
	return err
}

// joinFields begins with some devices of one field. The nodes find those far sooner than all series, and a LIMIT may need no others.
func (s *scan) joinFields(ctx context.Context) error {
	sample, err := s.listDevices(ctx, s.fields[:1], sampleDevices, nil)
	if err != nil {
		return err
	}
	width, done := 1, map[series.Device]bool{}
	if sample.Truncated {
		if width, err = s.readDevices(ctx, sample.Devices, width); err != nil {
			return err
		}
		for _, labels := range sample.Devices {
			done[series.NewDevice(labels)] = true
		}
	} else if whole, err := s.readPage(ctx, s.Scope(s.fields), nil); whole || err != nil {
		return err
	}
	for after, most := map[string]string(nil), firstDevices; ; most = laterDevices {
		list, err := s.listDevices(ctx, s.fields, max(sampleDevices, min(most, s.Snapshot.Memory.PageBytes()/listedDeviceBytes)), after)
		if err != nil || len(list.Devices) == 0 {
			return err
		}
		after = list.Devices[len(list.Devices)-1]
		left := slices.DeleteFunc(list.Devices, func(labels map[string]string) bool { return done[series.NewDevice(labels)] })
		if width, err = s.readDevices(ctx, left, width); err != nil || !list.Truncated {
			return err
		}
	}
}

func (s *scan) listDevices(ctx context.Context, fields []int, most int, after map[string]string) (*client.DeviceList, error) {
	scope := s.Scope(fields)
	filter := client.Filter{Selectors: scope.Selectors, Start: scope.Start, End: scope.End, Type: scope.Type, Snapshot: scope.Snapshot, Limit: most}
	return s.Snapshot.Client.Devices(ctx, filter, after)
}

// readDevices begins with so many in a page, and returns how many the next page should have.
func (s *scan) readDevices(ctx context.Context, devices []map[string]string, width int) (int, error) {
	bytes := listedDeviceBytes * len(devices)
	if err := s.Snapshot.Memory.Take(bytes); err != nil {
		return 0, err
	}
	defer s.Snapshot.Memory.Give(bytes)
	for len(devices) > 0 {
		scope, wanted := s.scopeOf(devices[:min(width, len(devices))])
		whole, err := s.readPage(ctx, scope, wanted)
		switch n := len(wanted); {
		case err != nil:
			return 0, err
		case whole:
			devices, width = devices[n:], max(1, min(devicesPerPage, int(float64(n)*s.growth())))
		case n > 1:
			width = max(1, n/4)
		default:
			if err := s.readInWindows(ctx, scope, wanted); err != nil {
				return 0, err
			}
			devices, width = devices[1:], 1
		}
	}
	return width, nil
}

// readInWindows is for one device, which has just overflowed a page.
func (s *scan) readInWindows(ctx context.Context, scope client.Scope, wanted map[series.Device]bool) error {
	for start, whole, length := s.Start, false, 0.0; start < s.End; {
		end := s.End
		if !whole {
			first, later := s.page.earlyTimes(len(s.fields))
			end, length = later, float64(uint64(later-first))
		} else if length *= s.growth(); length < float64(uint64(s.End-start))/2 {
			end = start + max(1, int64(length))
		}
		scope.Start, scope.End = client.Nanos(start), client.Nanos(end)
		var err error
		if whole, err = s.readPage(ctx, scope, wanted); err != nil {
			return err
		}
		if whole {
			start = end
		}
	}
	return nil
}

// growth is how many times larger than the last page the next should be, to fill two thirds of its room.
func (s *scan) growth() float64 {
	const most = 16
	if s.page.bytes == 0 {
		return most
	}
	return min(most, float64(s.room)*2/3/float64(s.page.bytes))
}

// scopeOf selects the first of some devices, and returns those. It may bring others too, which have further labels.
func (s *scan) scopeOf(devices []map[string]string) (client.Scope, map[series.Device]bool) {
	filter, n := selectDevices(devices, s.labelNames, len(s.Scope(s.fields).Selectors[0]))
	wanted := map[series.Device]bool{}
	for _, labels := range devices[:n] {
		wanted[series.NewDevice(labels)] = true
	}
	return s.scope(filter, s.fields), wanted
}

// readPage adds the rows of a scope, if it fits. wanted, if not nil, are its only devices that count.
func (s *scan) readPage(ctx context.Context, scope client.Scope, wanted map[series.Device]bool) (whole bool, err error) {
	s.page.reset(s.room)
	whole, err = s.export(ctx, scope, func(_ *client.Export, points client.Points) (bool, error) {
		if device := series.NewDevice(points.Labels); wanted == nil || wanted[device] {
			return s.page.add(device, points)
		}
		return true, nil
	})
	if !whole {
		return false, err
	}
	s.room = s.Snapshot.pageRoom(2 * s.room)
	for _, device := range slices.Sorted(maps.Keys(s.page.devices)) {
		fields := s.page.devices[device]
		if err := s.join(fields[0].Labels, fields); err != nil {
			return false, err
		}
	}
	return true, s.out.Flush()
}
