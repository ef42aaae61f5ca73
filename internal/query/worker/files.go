package worker

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/paged"
)

func (w *Worker) serveCopy(ctx context.Context, req *wire.CopyRequest) (*wire.CopyReply, error) {
	reply, room := &wire.CopyReply{Runs: make([][]byte, len(req.Series))}, req.MaxBytes
	return reply, w.cfg.Store.ReadFor(ctx, paged.Chore{Born: w.rt.Now()}, []cluster.FileRef{req.File}, func(files []*slice.File) error {
		for i, id := range req.Series {
			run, err := files[0].Run(id)
			var size int
			if err == nil {
				size, err = run.ExtractedBytes()
			}
			if err == nil {
				reply.Runs[i], err = run.Extract(room)
			}
			if err != nil {
				return err
			}
			room, reply.Needed = room-len(reply.Runs[i]), reply.Needed+size
		}
		return nil
	})
}

func (w *Worker) serveHas(_ context.Context, req *wire.HasRequest) (*wire.HasReply, error) {
	return &wire.HasReply{Files: slices.DeleteFunc(req.Files, func(id cluster.FileID) bool { return !w.cfg.Store.Has(id) })}, nil
}
