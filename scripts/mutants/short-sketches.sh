# shellcheck shell=bash
# What saves a chart its rounds.
mutant short-sketch-early gateway/sketch.go '!q.topo.Has(cluster.Version8)' 'q.topo.Has(cluster.Version8 + 1)' ./internal/gateway -run FewPiecesTakeFewRounds
mutant tail-without-rest sampling/stitch/tail.go 'last.Merge(rest)' '' ./internal/sampling/stitch -run ShortSketchesEqual
mutant tail-in-doubt sampling/stitch/tail.go 'if sure {' 'if true {' ./internal/sampling/stitch -run TailInDoubt
mutant tail-drops-corners sampling/stitch/tail.go 'own.High <= min(' 'own.High <= max(' ./internal/sampling/stitch -run OuterPoints
mutant tail-uneven-line sampling/stitch/tail.go ' || t[i]-t[i-1] != t[1]-t[0]' '' ./internal/sampling/stitch -run OuterPoints
mutant relay-without-rival sampling/stitch/short_sketch.go 'entry{kind: startRival, anchor' 'entry{kind: startAnchor, anchor' ./internal/sampling/stitch -run ShortSketchesEqual
mutant first-counts-for-all sampling/stitch/short_sketch.go 'c.way != Relay || !c.firstCountsAlone()' 'c.way != Relay' ./internal/sampling/stitch -run ShortSketchesEqual
mutant some-points-at-hand sampling/stitch/short_sketch.go 'int64(p.final.Len()) == p.Count,' 'true,' ./internal/sampling/stitch -run ShortSketchesEqual
