package activity

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// leaders is how many clients are kept by name in each of the Orders.
	leaders = 128
	// mostClients is how many a ledger holds before it forgets the names of all but the leaders.
	mostClients = 1024
)

// Orders are the measures by which a client may lead.
var Orders = map[string]func(*Usage) int64{
	"cost":     func(u *Usage) int64 { return int64(u.Cores + u.Disk) },
	"refusals": func(u *Usage) int64 { return u.Refused },
	"writes":   func(u *Usage) int64 { return u.WrittenBytes },
	"requests": func(u *Usage) int64 { return u.Requests },
}

// Sort puts the clients that lead by a measure first.
func Sort(clients []Client, by func(*Usage) int64) {
	slices.SortFunc(clients, func(a, b Client) int {
		return cmp.Or(cmp.Compare(by(&b.Usage), by(&a.Usage)), cmp.Compare(b.Usage.Waited, a.Usage.Waited), cmp.Compare(a.Name, b.Name))
	})
}

// Add adds to the figures.
func (u *Usage) Add(more Usage) {
	u.Requests += more.Requests
	u.Refused += more.Refused
	u.Errors += more.Errors
	u.Waited += more.Waited
	u.Cores += more.Cores
	u.Disk += more.Disk
	u.WrittenBytes += more.WrittenBytes
}

// ledger sums usage by client, in bounded memory. The total is exact. A client's own figures may lack what it used
// before it became one of the leaders.
type ledger struct {
	named  map[string]*Usage
	others Usage
}

func (l *ledger) add(client string, more Usage) {
	u := l.named[client]
	if u == nil {
		if len(l.named) >= mostClients {
			l.thin()
		} else if l.named == nil {
			l.named = map[string]*Usage{}
		}
		u = new(Usage)
		l.named[client] = u
	}
	u.Add(more)
}

func (l *ledger) addAll(clients []Client, others Usage) {
	for _, c := range clients {
		l.add(c.Name, c.Usage)
	}
	l.others.Add(others)
}

func (l *ledger) clients() []Client {
	all := make([]Client, 0, len(l.named))
	for name, u := range l.named {
		all = append(all, Client{name, *u})
	}
	return all
}

// thin is keepLeaders, but forgets all who are tied for the last places. A fleet has it run every few hundred posts.
func (l *ledger) thin() {
	type bar struct {
		by    func(*Usage) int64
		value int64
	}
	var bars []bar
	used, values := slices.Collect(maps.Values(l.named)), make([]int64, len(l.named))
	for _, by := range Orders {
		for i, u := range used {
			values[i] = by(u)
		}
		slices.Sort(values)
		bars = append(bars, bar{by, values[len(values)-1-leaders]})
	}
	maps.DeleteFunc(l.named, func(_ string, u *Usage) bool {
		if slices.ContainsFunc(bars, func(b bar) bool { return b.by(u) > b.value }) {
			return false
		}
		l.others.Add(*u)
		return true
	})
}

func (l *ledger) keepLeaders() {
	all, leads := l.clients(), map[string]bool{}
	for _, by := range Orders {
		Sort(all, by)
		for _, c := range all[:min(len(all), leaders)] {
			leads[c.Name] = true
		}
	}
	for _, c := range all {
		if !leads[c.Name] {
			l.others.Add(c.Usage)
			delete(l.named, c.Name)
		}
	}
}

// MostRunning is how many queries a Report lists.
const MostRunning = 100

// Sum joins reports, one at a time. Its zero value is empty.
type Sum struct {
	ledger  ledger
	running []Query
	count   int64
}

// Add adds a report.
func (s *Sum) Add(r *Report) {
	s.ledger.addAll(r.Clients, r.Others)
	s.running, s.count = append(s.running, r.Running...), s.count+r.RunningCount
	slices.SortStableFunc(s.running, func(a, b Query) int { return cmp.Compare(b.Age, a.Age) })
	s.running = s.running[:min(len(s.running), MostRunning)]
}

// Report returns the sum.
func (s *Sum) Report() Report {
	s.ledger.keepLeaders()
	r := Report{Running: append([]Query{}, s.running...), RunningCount: s.count, Clients: s.ledger.clients(), Others: s.ledger.others}
	Sort(r.Clients, Orders["cost"])
	return r
}
