package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/admin"
)

// wantWords compares an output with its words, whatever lies between them.
func (s *site) wantWords(got, want string) {
	s.t.Helper()
	if got = strings.Join(strings.Fields(got), " "); got != want {
		s.t.Errorf("got %q, want %q", got, want)
	}
}

func (s *site) wantFields(want string) {
	s.t.Helper()
	s.wantWords(s.asRoot("field", "list"), strings.TrimSpace("FIELD HOLD UNIT "+want))
}

func TestFieldsAndDeviceLabels(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 3)
	refused := func(says string, args ...string) {
		t.Helper()
		s.fails(says, append(args, "--token", rootToken)...)
	}
	s.wantFields("")
	s.asRoot("field", "set", "power", "--hold", "90m", "--unit", "kW")
	s.asRoot("field", "set", "power", "--unit", "MW")
	s.asRoot("field", "set", "mode", "--hold", "forever")
	s.asRoot("field", "set", "price", "--hold", "1d", "--unit", "€")
	s.asRoot("field", "unset", "price", "--hold")
	s.wantFields("mode forever - power 1h30m MW price - €")

	refused("give --hold", "field", "set", "power")
	refused("is blank", "field", "set", "power", "--hold", "")
	for _, hold := range []string{"600", "0", "never"} {
		refused("neither forever nor a positive duration", "field", "set", "power", "--hold", hold)
	}
	s.wantAnswer(0, rootToken, `POST /api/v1/admin/fields {"fields": [{"name": "a", "unit": "m"}, {"name": "", "unit": "m"}]}`, "400", "no name")
	s.wantAnswer(0, rootToken, `POST /api/v1/admin/fields {"fields": [{"name": "a", "unit": "m"}, {"name": "a", "unit": "s"}]}`, "400", "twice")
	s.asRoot("admin", "retention", "--keep", "100y")
	refused("confirm with --yes", "field", "set", "mode", "--hold", "1d")
	refused("confirm with --yes", "field", "unset", "mode")
	s.wantFields("mode forever - power 1h30m MW price - €")
	s.asRoot("field", "set", "mode", "--hold", "1d", "--yes")

	s.wantWords(s.asRoot("admin", "device-labels"), "asset device farm machine meter plant serial site turbine")
	s.wantWords(s.asRoot("admin", "device-labels", "--add", "id", "--add", "site", "--remove", "farm", "--remove", "absent"),
		"asset device id machine meter plant serial site turbine")
	refused("both added and removed", "admin", "device-labels", "--add", "a", "--remove", "a")
	s.wantText(s.asRoot("audit"), `"name":"power","hold":"90m"`, `"add":["id","site"]`)

	s.wantAnswer(0, rootToken, "POST /write m,site=north power=1\nm,site=north mode=\"RUN\"\nm,site=south price=1", "204")
	reader := s.asRoot("token", "create", "north", "--read", `{site="north"}`)
	s.wantAnswer(1, reader, "GET /api/v1/fields", "200", `"fields":[{"name":"mode","hold":"1d"},{"name":"power","hold":"1h30m","unit":"MW"}]`)
	asReader := must(client.New(client.Config{URLs: s.URLs(), Token: reader}))
	s.wantText(fmt.Sprint(must(asReader.Fields(t.Context(), client.Filter{Selectors: []string{"mode"}})).Fields), "[{mode 1d }]")
	s.wantAnswer(1, reader, "GET /api/v1/fields?match=price", "200", `"fields":[]`)
	s.wantAnswer(1, reader, `POST /api/v1/admin/fields {"fields": [{"name": "power", "unit": "W"}]}`, "403")
}

func TestAnAnswerAtATokenKeepsItsHold(t *testing.T) {
	t.Parallel()
	s := newGuardedSite(t, 3)
	s.wantAnswer(0, rootToken, "POST /write m power=1 100", "204")
	states := func(node int, snapshot, end string) (token string) {
		t.Helper()
		request := fmt.Sprintf(`POST /api/v1/states {"series": ["power"], "start": 0, "end": 900, "snapshot": %q}`, snapshot)
		var answer struct{ Snapshot string }
		s.check(json.Unmarshal([]byte(s.wantAnswer(node, rootToken, request, "200", `"end":[`+end+`]`)[len("200 "):]), &answer))
		return answer.Snapshot
	}
	tokens := map[string]string{"900": states(0, "", "900")}
	for node, end := range []string{"110", "120", "130"} {
		s.asRoot("field", "set", "power", "--hold", end[1:]+"ns")
		tokens[end] = states(node, "", end)
	}
	for node := range 3 {
		for end, token := range tokens {
			states(node, token, end)
		}
	}
}

func TestChangesOfFieldsAtOnceLoseNone(t *testing.T) {
	t.Parallel()
	const fields = 30
	s := newSite(t, 3)
	var all sync.WaitGroup
	for i := range 2 * fields {
		change := admin.FieldChange{Name: fmt.Sprint("f", i/2), Hold: new("1m")}
		if i%2 == 1 {
			change.Hold, change.Unit = nil, new("kW")
		}
		all.Go(func() {
			node := &admin.Client{URL: s.URLs()[i%3]}
			if _, err := node.ChangeFields(t.Context(), &admin.FieldChanges{Fields: []admin.FieldChange{change}}); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if list := s.shardline("field", "list"); strings.Count(list, "1m") != fields || strings.Count(list, "kW") != fields {
		t.Errorf("got\n%s", list)
	}
}

func TestRestoresBringWhatTheClusterWasTold(t *testing.T) {
	t.Parallel()
	source, whole, live := newGuardedSite(t, 1), newGuardedSite(t, 1), newGuardedSite(t, 1)
	store := "file://" + t.TempDir()
	source.wantAnswer(0, rootToken, "POST /write m power=1,wind=2,mode=\"RUN\" 100", "204")
	for _, field := range []string{"power", "wind", "mode"} {
		source.asRoot("field", "set", field, "--hold", "1h")
	}
	labels := source.asRoot("admin", "device-labels", "--add", "id", "--remove", "site")
	source.asRoot("backup", "--to", store)

	whole.asRoot("field", "set", "power", "--hold", "2h")
	whole.asRoot("field", "set", "own", "--unit", "m")
	whole.asRoot("restore", "--from", store)
	whole.wantFields("mode 1h - own - m power 1h - wind 1h -")
	whole.wantText(whole.asRoot("admin", "device-labels"), labels)

	live.asRoot("field", "set", "power", "--hold", "2h")
	live.asRoot("restore", "--from", store, "--match", `{__name__=~"power|mode"}`)
	live.wantFields("mode 1h - power 2h -")
	live.wantText(live.asRoot("admin", "device-labels"), "site")

	source.asRoot("field", "unset", "power")
	source.asRoot("restore", "--from", store, "--match", "power")
	source.wantFields("mode 1h - wind 1h -")
}
