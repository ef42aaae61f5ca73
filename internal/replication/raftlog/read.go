package raftlog

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Load fills in the Data of written entries that lack it. They must be in log order.
// reading, if set, sees each before it is read.
func (l *Log) Load(group cluster.GroupID, entries []Entry, reading func(*Entry)) error {
	c := cursor{log: l}
	defer c.close()
	for i := range entries {
		e := &entries[i]
		if e.Data != nil || e.Size == 0 {
			continue
		}
		if reading != nil {
			reading(e)
		}
		err := c.seek(e)
		if err == nil {
			err = c.find(group, e)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) || record.IsInvalidRecord(err) {
			return damaged(l.segmentPath(e.Segment), "entry %d of group %d, in block %d: %v", e.Index, group, e.block, err)
		}
		if err != nil {
			return readError(l.segmentPath(e.Segment), err)
		}
	}
	return nil
}

// cursor reads records forward from the start of some block.
type cursor struct {
	log     *Log
	segment uint64
	file    vfs.File
	start   int64
	reader  *record.Reader
}

// seek moves to the entry's block, unless reading on gets there as quickly.
func (c *cursor) seek(e *Entry) error {
	target := int64(e.block) * blockBytes
	if c.segment != e.Segment {
		c.close()
		file, err := c.log.cfg.FS.Open(c.log.segmentPath(e.Segment))
		if err != nil {
			return err
		}
		c.segment, c.file = e.Segment, file
	} else if target-(c.start+c.reader.Offset()) < blockBytes {
		return nil
	}
	c.start, c.reader = target, readRecords(c.file, target, e.key)
	return nil
}

func (c *cursor) find(group cluster.GroupID, e *Entry) error {
	head := make([]byte, entryHeaderBytes)
	for {
		rec, err := c.reader.Next()
		if err != nil {
			return err
		}
		if _, err := io.ReadFull(rec, head); errors.Is(err, io.ErrUnexpectedEOF) {
			continue // too short for an entry
		} else if err != nil {
			return err
		}
		if head[0] == kindEntry && binary.LittleEndian.Uint32(head[1:]) == uint32(group) && decodeEntryHeader(head).Position == e.Position {
			e.Data = make([]byte, e.Size)
			_, err := io.ReadFull(rec, e.Data)
			return err
		}
	}
}

func (c *cursor) close() {
	if c.file != nil {
		_ = c.file.Close()
		c.file = nil
	}
}
