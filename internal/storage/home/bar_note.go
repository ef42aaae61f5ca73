package home

import (
	"context"
	"time"

	"github.com/shardline/shardline/internal/storage/state"
)

// barNote says that a replica had applied its last bar by some moment of a boot. So its next process knows how old the
// erasures are, although it did not run in between.
type barNote struct {
	Boot    string
	Uptime  time.Duration
	LastBar uint64
}

// barNoter keeps that note up to date.
type barNoter struct {
	chore
	noted uint64
}

func (r *replica) barNotePath() string { return r.svc.Uptimes.path(r.group) + ".bar" }

func (r *replica) barNoteDue() bool {
	return r.svc.Uptimes.Read != nil && r.state.Stats().LastBar != r.barNoter.noted
}

func (r *replica) noteBar(context.Context) error {
	u, stats := r.svc.Uptimes, r.state.Stats()
	r.barNoter.noted = stats.LastBar
	boot, uptime := u.read()
	var old barNote
	if boot == "" || u.load(r.barNotePath(), &old) && old.Boot == boot && (old.LastBar == stats.LastBar || old.LastBar > stats.Applied) {
		return nil
	}
	_ = u.save(r.barNotePath(), barNote{boot, uptime, stats.LastBar}) // it is only a hint
	return nil
}

// notedAges returns what the note says of some erasures.
func (r *replica) notedAges(moments []state.Moment) []state.Dating {
	var note barNote
	boot, uptime := r.svc.Uptimes.read()
	if boot == "" || !r.svc.Uptimes.load(r.barNotePath(), &note) || note.Boot != boot {
		return nil
	}
	ages := r.state.Ages(moments, 0)
	if r.state.Stats().LastBar != note.LastBar { // asked last, so that none of those is of a later bar
		return nil
	}
	for i := range ages {
		ages[i].AgeNanos = int64(uptime - note.Uptime)
	}
	return ages
}
