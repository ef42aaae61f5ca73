package api

import (
	"io"
	"net/http"
	"net/netip"
	"runtime"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// smallestCompressed is the number of points below which a chart fits a few packets anyway.
const smallestCompressed = 100

type encoder interface {
	io.WriteCloser
	Reset(w io.Writer)
}

var encoderPools = map[string]*sync.Pool{
	"zstd": {New: func() any {
		e, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(256<<10))
		must(err)
		return e
	}},
	"gzip": {New: func() any {
		e, err := gzip.NewWriterLevel(nil, gzip.BestSpeed)
		must(err)
		return e
	}},
}

// compressor is a pooled encoder, to be Reset before use and released after it.
type compressor struct {
	encoder
	release func()
}

// compressorFor returns nil if the answer should go as it is. Otherwise it sets Content-Encoding.
//
// Compressing a dashboard costs more CPU than computing it, and Go's client and browsers offer gzip unprompted.
// So an offer is taken up only for a peer outside the local network, and only while cores are free. A client that
// ranks an encoding above identity, or lists only zstd, has chosen it, and always gets it.
func (s *server) compressorFor(w *response, r *http.Request) *compressor {
	name, chosen := preferredEncoding(r.Header.Get("Accept-Encoding"))
	if name == "" || !chosen && (isNearby(r.RemoteAddr) || s.compressing.Load() > int64(runtime.GOMAXPROCS(0)/8)) {
		return nil
	}
	w.Header().Set("Content-Encoding", name)
	s.compressing.Add(1)
	e := encoderPools[name].Get().(encoder)
	return &compressor{e, func() {
		s.compressing.Add(-1)
		e.Reset(io.Discard)
		encoderPools[name].Put(e)
	}}
}

// preferredEncoding reads Accept-Encoding. The name is empty if the client wants neither zstd nor gzip.
func preferredEncoding(header string) (name string, chosen bool) {
	weights := map[string]float64{}
	for item := range strings.SplitSeq(strings.ToLower(strings.ReplaceAll(header, " ", "")), ",") {
		coding, q, found := strings.Cut(item, ";q=")
		weights[coding] = 1
		if found {
			weights[coding], _ = strconv.ParseFloat(q, 64) // zero if malformed
		}
	}
	name = "zstd"
	if weights["gzip"] > weights[name] {
		name = "gzip"
	}
	plain, ranked := weights["identity"]
	if !ranked {
		plain, ranked = weights["*"]
	}
	if weights[name] <= 0 || weights[name] < plain {
		return "", false
	}
	return name, ranked && weights[name] > plain || name == "zstd" && len(weights) == 1
}

func isNearby(remoteAddr string) bool {
	peer, err := netip.ParseAddrPort(remoteAddr)
	return err != nil || peer.Addr().IsLoopback() || peer.Addr().IsPrivate() || peer.Addr().IsLinkLocalUnicast()
}
