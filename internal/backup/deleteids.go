package backup

import (
	"context"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/storage/state"
)

// A backup has the effects of deletes and the corrections that followed. So it needs their IDs too, or a client that
// repeats one after a restore would erase those.

func (d *describer) listDeleteIDs() error {
	ids, spent, err := d.Home.DeleteIDs(d.req.Group, d.req.Index)
	d.image.SpentIDs = spent
	for _, one := range ids {
		d.image.DeleteIDs = append(d.image.DeleteIDs, archive.DeleteID{
			High: one.ID.High, Low: one.ID.Low, Digest: one.Digest, Start: one.Start, End: one.End,
			Finished: one.Finished != 0, Series: one.Series, Points: one.Points,
		})
	}
	return err
}

func claimsOf(image *archive.Image) []state.DeleteID {
	ids := make([]state.DeleteID, len(image.DeleteIDs))
	for i, one := range image.DeleteIDs {
		ids[i] = state.DeleteID{
			ID: state.WriteID{High: one.High, Low: one.Low}, Digest: one.Digest, Start: one.Start, End: one.End, Series: one.Series, Points: one.Points,
		}
		if one.Finished {
			ids[i].Finished = 1 // the group puts its own index here
		}
	}
	return ids
}

func (s *Service) restoreDeleteIDs(ctx context.Context, image *archive.Image) error {
	if err := s.Leaders.AdoptDeleteIDs(ctx, claimsOf(image)); err != nil {
		return err
	}
	return s.Leaders.AdoptSpentIDs(ctx, image.SpentIDs)
}
