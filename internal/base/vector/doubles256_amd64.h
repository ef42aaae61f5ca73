// FOLD combines the four lanes of y, and leaves the result in all of them.
#define FOLD(op, y) \
	VPERM2F128 $1, y, y, Y15 \
	op         Y15, y, y     \
	VPERMILPD  $5, y, Y15    \
	op         Y15, y, y

// TAIL sets Y13 to all ones in the first CX-AX lanes.
#define TAIL \
	MOVQ         CX, DX   \
	SUBQ         AX, DX   \
	VMOVQ        DX, X13  \
	VPBROADCASTQ X13, Y13 \
	VPCMPGTQ     ·counting(SB), Y13, Y13
