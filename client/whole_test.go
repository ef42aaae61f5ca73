package client

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// A proxy ends the body properly, so only the format shows the cut.
func TestCopyChartRefusesACutAnswer(t *testing.T) {
	var stream bytes.Buffer
	out := arrowio.NewWriter(&stream, arrowio.Header{Chart: true})
	if err := errors.Join(out.WriteLine(&chart.Line{Series: power.canonical(), T: []int64{1}, V: []float64{2}}), out.Close()); err != nil {
		t.Fatal(err)
	}
	const markerBytes = 8
	for format, whole := range map[string][]byte{arrowio.ContentType: stream.Bytes(), "application/json": []byte(`{"series":[{"t":[1]}]}`)} {
		for _, body := range [][]byte{whole, whole[:len(whole)-markerBytes]} {
			c := connect(t, Config{}, newFakeNode(t, func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Type", format)
				_, _ = w.Write(body)
			}))
			for what, copyTo := range map[string]func(io.Writer) (Cost, error){
				"chart":      func(w io.Writer) (Cost, error) { return c.CopyChart(t.Context(), w, &ChartRequest{}) },
				"aggregates": func(w io.Writer) (Cost, error) { return c.CopyAggregates(t.Context(), w, &AggregateRequest{}, true) },
			} {
				var copied bytes.Buffer
				_, err := copyTo(&copied)
				if cut := len(body) < len(whole); cut != (err != nil) || cut != (copied.Len() == 0) {
					t.Errorf("%s, %d of %d bytes of %s: copied %d, with error %v", what, len(body), len(whole), format, copied.Len(), err)
				}
			}
		}
	}
}

func TestALabelThatIsNotUTF8NamesNoOtherSeries(t *testing.T) {
	bad := Series{Name: "power", Labels: map[string]string{"site": "A\xff-Champagne", "turbine": "T1"}}
	n := newFakeNode(t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if !bytes.Contains(body, []byte("siteturbine")) { // the column of label names
			t.Errorf("%s got other labels: %q", r.URL.Path, body)
		}
		acknowledge(w, r)
	})
	c := connect(t, Config{}, n)
	if _, err := c.WriteBulk(t.Context(), []Points{{Series: bad, T: []int64{1}, V: []float64{1}}}); err != nil {
		t.Error(err)
	}
	if got := series.Value(bad.canonical().Device, "turbine"); got != "T1" {
		t.Errorf("the label turbine is %q", got)
	}
	for _, d := range []Deletion{{Series: []Series{bad}}, {Selectors: []string{"{site=\"A\xfc\"}"}}} {
		if _, err := c.Delete(t.Context(), d); !errors.Is(err, BadRequest) {
			t.Errorf("%+v: got %v, want a bad request", d, err)
		}
	}
}

func TestAStrayQuoteDoesNotLengthenItsLine(t *testing.T) {
	const first = "m a=\"C:\\\" 1\n"
	if n, whole := LineLength([]byte(first + "m b=2\nm c=\" OK\" 3\n")); n != len(first) || !whole {
		t.Errorf("got %d and %t, want %d", n, whole, len(first))
	}
}

func TestTheClientDeclinesHTTP2(t *testing.T) {
	web := httptest.NewUnstartedServer(http.HandlerFunc(acknowledge))
	web.EnableHTTP2, web.TLS = true, &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	web.StartTLS()
	defer web.Close()
	transport, err := NewTransport("")
	if err != nil {
		t.Fatal(err)
	}
	defer transport.CloseIdleConnections()
	transport.CloseIdleConnections() // settles its protocols, as they are without a CA file
	transport.TLSClientConfig = cmp.Or(transport.TLSClientConfig, new(tls.Config))
	transport.TLSClientConfig.RootCAs = x509.NewCertPool()
	transport.TLSClientConfig.RootCAs.AddCert(web.Certificate())
	resp, err := (&http.Client{Transport: transport}).Get(web.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.ProtoMajor != 1 {
		t.Errorf("it spoke %s", resp.Proto)
	}
}

func TestLinesWithoutATimeGetNanosecondsWhateverThePrecision(t *testing.T) {
	now := time.Unix(7, 123)
	if got, inNanos := stamped([]byte("m v=1 -5\r\n\nm v=2\n"), time.Second, now); !inNanos || string(got) != "m v=1 -5000000000\n\nm v=2 7000000123\n" {
		t.Errorf("got %q and %t", got, inNanos)
	}
	if got, inNanos := stamped([]byte("m v=1 5"), time.Second, now); inNanos || string(got) != "m v=1 5" {
		t.Errorf("got %q and %t", got, inNanos)
	}
}
