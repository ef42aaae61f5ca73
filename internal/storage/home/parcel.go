package home

import "github.com/tinylib/msgp/msgp"

// Parcel is one part of a bundle.
type Parcel struct {
	Header WriteHeader
	Part   []byte
}

// Size returns the most bytes that Append adds.
func (p *Parcel) Size() int { return p.Header.Msgsize() + msgp.BytesPrefixSize + len(p.Part) }

// Append adds the parcel to a request of BundleMethod.
func (p *Parcel) Append(request []byte) []byte {
	request, _ = p.Header.MarshalMsg(request) // the generated code cannot fail
	return msgp.AppendBytes(request, p.Part)
}

// ReadParcels decodes a request of BundleMethod, to which the parts then refer.
func ReadParcels(request []byte) (parcels []Parcel, err error) {
	for len(request) > 0 && err == nil {
		var p Parcel
		request, err = p.Header.UnmarshalMsg(request)
		if err == nil {
			p.Part, request, err = msgp.ReadBytesZC(request)
		}
		parcels = append(parcels, p)
	}
	return parcels, err
}

// AppendReceipt adds to a reply of BundleMethod. The receipt is nil for a part that has failed.
func AppendReceipt(reply []byte, receipt *WriteReceipt) []byte {
	if receipt == nil {
		return msgp.AppendNil(reply)
	}
	reply, _ = receipt.MarshalMsg(reply)
	return reply
}

// ReadReceipts decodes the reply to so many parcels. One that has failed, or that the reply lacks, gets nil.
func ReadReceipts(reply []byte, parcels int) []*WriteReceipt {
	receipts, buffer := make([]*WriteReceipt, parcels), make([]WriteReceipt, parcels)
	var err error
	for i := 0; i < parcels && err == nil; i++ {
		if msgp.IsNil(reply) {
			reply, err = msgp.ReadNilBytes(reply)
		} else if reply, err = buffer[i].UnmarshalMsg(reply); err == nil {
			receipts[i] = &buffer[i]
		}
	}
	return receipts
}
