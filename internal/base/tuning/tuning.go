// Package tuning holds the parameters of load control, each with its reason. docs/internals/load.md has the design.
package tuning

import "time"

// Liveness.
const (
	// PingAfter is how long a node that owes an answer may say nothing before it is pinged. Most calls return sooner.
	PingAfter = 20 * time.Millisecond
	// PingPatience is how long a ping may take, beyond what messages have lately spent on their way. With PingAfter
	// it is what a paused node costs a chart.
	PingPatience = 25 * time.Millisecond
	// ConnectionLife is how long a connection stays without a call, at least.
	ConnectionLife = 45 * time.Second
	// DialPatience is what a ping gets on top when it must connect first. That takes three more round trips, and in a
	// large cluster a chart opens a hundred connections at once.
	DialPatience = 75 * time.Millisecond
	// DownAfter is how much longer a quiet node has before it counts as down. It outlasts a garbage collection.
	DownAfter = 250 * time.Millisecond
	// GoneAfter is how long a node must stay down before a transfer of files to or from it is given up.
	GoneAfter = 3 * time.Second
	// StreamBytes is what one stream of a backup or a restore has on its way. Heartbeats wait behind these bytes.
	StreamBytes = 256 << 10
	// FirstShun is how long a node that failed is asked last. It doubles with each relapse, up to LongestShun,
	// so that a node that flaps is mostly left alone.
	FirstShun, LongestShun = 250 * time.Millisecond, 16 * time.Second
	// ReportLife is how long a node's word on its backlog counts. By then a usual backlog has turned over.
	ReportLife = 200 * time.Millisecond
)

// Scattering.
const (
	// HedgeAfter is the least time before a call is late. A second copy of a shorter call would save too little.
	HedgeAfter = 20 * time.Millisecond
	// StuckAfter is the least time before work that has no second copy is planned anew, which discards its progress.
	StuckAfter = 300 * time.Millisecond
	// HedgeShare is the part of the answered work that hedges may repeat, so a cluster gets at most that much fuller.
	HedgeShare = 0.1
	// HedgeBurst is the work for hedges that can be saved up: about that of a wide dashboard.
	HedgeBurst = 400 * time.Millisecond
	// MoveShare is how many silent or stuck calls may be given up for each that is answered.
	MoveShare = 0.05
	// MoveBurst is how many of those can be saved up: enough for all the calls that a node has open when it pauses.
	MoveBurst = 32
	// SlowCost is how much idler a node must be for each time as long that its cores take. It needs them for what no other
	// can do: its posts, its replicas, and the answers to its own clients.
	SlowCost = 20 * time.Millisecond
	// LongestRetry is the longest pause between tries of work that every copy has failed.
	LongestRetry = time.Second
	// CallCost is what a call takes of cores, beside its work.
	CallCost = 500 * time.Microsecond
	// SpreadCost is how much waiting one more call must save. A shorter queue has passed by the time that it is heard of,
	// and shorter work ends before anyone would notice.
	SpreadCost = 10 * time.Millisecond
	// DomainCost is how much idler a node must be to be worth leaving the gateway's failure domain, over slower and dearer links.
	DomainCost = 5 * time.Millisecond
	// DialCost is how much idler it must be to be worth a new connection, whose handshake both ends pay for.
	DialCost = 10 * time.Millisecond
	// MoveCost is how much idler than the gateway it must be, as moving a result costs a good part of making it.
	MoveCost = 7 * time.Millisecond
	// CacheCost is what it is worth to read a series where it is cached, and not from another node's disk. That is while
	// disks have long queues. With none it is LeastCacheCost.
	CacheCost, LeastCacheCost = 200 * time.Millisecond, 30 * time.Millisecond
)

// Admission.
const (
	// BurstTarget is how long a running request may wait behind others, in all. Waiting at the gateway would not end it sooner.
	BurstTarget = 800 * time.Millisecond
	// QueueTarget is the same in an overload, where very many run at once and the excess can be refused. Less
	// would leave cores idle between rounds. LoneTarget is added for a request that runs alone. Gateways meet the same
	// queues, and their limits would drift apart if the small ones were not more patient.
	QueueTarget, LoneTarget = 50 * time.Millisecond, 200 * time.Millisecond
	// StreamTarget is the same for one step of an export. It is short, so that exports take what others leave.
	StreamTarget = 20 * time.Millisecond
	// TransitWeight multiplies the time that a call was held up on its way. Writes and heartbeats wait there too, at
	// each of their many hops, while they pass the queue for cores.
	TransitWeight = 4
	// OpeningLimit is the work that a calm gateway lets in for each of its cores. A burst need not wait for it to grow.
	OpeningLimit = 250 * time.Millisecond
	// LeastLimit is the work that may be in flight however long requests take, short of a lasting Jam: a dashboard, or dozens of
	// small requests. If a few times this much does not move, the cause is a fault and no overload.
	LeastLimit = 25 * time.Millisecond
	// Jam is a wait that no slow sync or distance explains. Work is then far costlier than it seems.
	// A request joins no queue that is over this, or up to twice this as it waits.
	Jam = 300 * time.Millisecond
	// HeadStart is how much older a modest client's query counts on the nodes: about as long as those of a flood take.
	HeadStart = time.Second
	// RestFactor is how many times its excess wait an export rests after a step.
	RestFactor = 3
	// WaitShare divides a request's timeout into the longest that it may queue: by default five sixths of a second, which
	// leaves time to send the refusal within one. In an overload OverloadShare divides that again, since a standing queue
	// delays every answer and adds none.
	WaitShare, OverloadShare = 6, 3
	// DebtShare divides a request's timeout into how far its class may fall behind before it is refused. That leaves time to run.
	DebtShare = 3
	// Calm is how long a gateway remembers congestion and refusals.
	Calm = 2 * time.Second
	// LongTurn is how long all of a worker's cores may be on one step each before a small query gets a spare thread.
	LongTurn = 2 * time.Millisecond
)
