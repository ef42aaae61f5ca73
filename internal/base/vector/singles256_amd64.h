// FOLD combines the eight lanes of y, and leaves the result in all of them.
#define FOLD(op, y) \
	VPERM2F128 $1, y, y, Y0 \
	op         Y0, y, y     \
	VPSHUFD    $0x4e, y, Y0 \
	op         Y0, y, y     \
	VPSHUFD    $0xb1, y, Y0 \
	op         Y0, y, y

// BETTER keeps each lane's lowest and highest of Y0 in Y2 and Y3, and the first indexes that had them in Y4 and Y5.
// Indexes only grow, so a maximum does for a blend.
#define BETTER \
	VCMPPS  $0x11, Y2, Y0, Y8 \
	VCMPPS  $0x1e, Y3, Y0, Y9 \
	VMINPS  Y0, Y2, Y2        \
	VMAXPS  Y0, Y3, Y3        \
	VPAND   Y6, Y8, Y8        \
	VPAND   Y6, Y9, Y9        \
	VPMAXUD Y8, Y4, Y4        \
	VPMAXUD Y9, Y5, Y5

// FIRST leaves in all of indexes the least of those whose lanes have the best number.
#define FIRST(op, numbers, indexes) \
	VMOVAPS numbers, Y1          \
	FOLD(op, Y1)                 \
	VCMPPS  $12, Y1, numbers, Y1 \
	VPOR    Y1, indexes, indexes \
	FOLD(VPMINUD, indexes)
