//go:build !purego

#include "textflag.h"

// The places of four points, counted down from the mask.
DATA places<>+0(SB)/8, $0xfffff
DATA places<>+8(SB)/8, $0xffffe
DATA places<>+16(SB)/8, $0xffffd
DATA places<>+24(SB)/8, $0xffffc
GLOBL places<>(SB), RODATA|NOPTR, $32

// SPREAD puts a number in each 64 bits of a vector.
#define SPREAD(number, x, y) \
	MOVQ         number, BX \
	VMOVQ        BX, x      \
	VPBROADCASTQ x, y

// DISTANCES takes the four points at AX, whose places are in Y3, into the maximum Y0. Numbers that are not negative
// order as their bits do.
#define DISTANCES \
	VMOVUPD (DI)(AX*8), Y1     \
	VMULPD  (SI)(AX*8), Y6, Y2 \
	VSUBPD  Y7, Y1, Y1         \
	VSUBPD  Y2, Y1, Y1         \
	VPAND   Y5, Y1, Y1         \
	VPOR    Y3, Y1, Y1         \
	VMAXPD  Y1, Y0, Y0

TEXT ·aboutFarthestAsm(SB), NOSPLIT, $0-48
	MOVQ         x+0(FP), SI
	MOVQ         y+8(FP), DI
	MOVQ         n+16(FP), CX
	VBROADCASTSD slope+24(FP), Y6
	VBROADCASTSD level+32(FP), Y7
	SPREAD($0x7ffffffffff00000, X5, Y5)
	SPREAD($4, X4, Y4)
	SUBQ         $4, CX

	// The last four may overlap the others.
	SPREAD(CX, X8, Y8)
	VMOVDQU places<>(SB), Y9
	VPSUBQ  Y8, Y9, Y3
	VPXOR   Y0, Y0, Y0
	MOVQ    CX, AX
	DISTANCES
	VMOVDQA Y9, Y3
	XORL    AX, AX

four:
	DISTANCES
	VPSUBQ Y4, Y3, Y3
	ADDQ   $4, AX
	CMPQ   AX, CX
	JL     four

	VEXTRACTF128 $1, Y0, X1
	VMAXPD       X1, X0, X0
	VPERMILPD    $1, X0, X1
	VMAXPD       X1, X0, X0
	VMOVQ        X0, ret+40(FP)
	VZEROUPPER
	RET

// BEGIN_RECORDS sets Y0, the best height so far, to minus infinity, and DX, the records so far, to zero.
#define BEGIN_RECORDS \
	SPREAD($0xfff0000000000000, X0, Y0) \
	LEAQ ·setLanes(SB), R9              \
	XORL DX, DX

// HEIGHTS sets Y1 to those of the four points at AX.
#define HEIGHTS \
	VMOVUPD (DI)(AX*8), Y1     \
	VMULPD  (SI)(AX*8), Y6, Y2 \
	VSUBPD  Y2, Y1, Y1

// RECORDS sets X2 to the lanes of Y1 that are records, and R10 to their number.
#define RECORDS \
	VPERMPD   $0x90, Y1, Y2   \
	VMAXPD    Y1, Y2, Y2      \
	VPERMPD   $0x40, Y2, Y3   \
	VMAXPD    Y3, Y2, Y2      \
	VPERMPD   $0xff, Y2, Y3   \
	VMAXPD    Y0, Y2, Y2      \
	VMAXPD    Y3, Y0, Y0      \
	VADDPD    Y7, Y1, Y1      \
	VCMPPD    $13, Y2, Y1, Y1 \
	VMOVMSKPD Y1, BX          \
	POPCNTL   BX, R10         \
	SHLL      $4, BX          \
	VMOVDQU   (R9)(BX*1), X2

TEXT ·recordsAsm(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), R8
	MOVQ         x+8(FP), SI
	MOVQ         y+16(FP), DI
	MOVQ         n+24(FP), CX
	VBROADCASTSD slope+32(FP), Y6
	VBROADCASTSD margin+40(FP), Y7
	BEGIN_RECORDS
	SPREAD($0x400000004, X4, Y4)
	VPXOR        X5, X5, X5
	XORL         AX, AX

four:
	HEIGHTS
	RECORDS
	VPADDD  X5, X2, X2
	VMOVDQU X2, (R8)(DX*4)
	VPADDD  X4, X5, X5
	ADDQ    R10, DX
	ADDQ    $4, AX
	CMPQ    AX, CX
	JL      four
	MOVQ    DX, ret+48(FP)
	VZEROUPPER
	RET

TEXT ·recordsBackAsm(SB), NOSPLIT, $0-56
	MOVQ         dst+0(FP), R8
	MOVQ         x+8(FP), SI
	MOVQ         y+16(FP), DI
	MOVQ         n+24(FP), AX
	VBROADCASTSD slope+32(FP), Y6
	VBROADCASTSD margin+40(FP), Y7
	BEGIN_RECORDS
	SPREAD($0x400000004, X4, Y4)
	LEAQ         -1(AX), BX
	VMOVQ        BX, X5
	VPBROADCASTD X5, X5
	SUBQ         $4, AX

four:
	HEIGHTS
	VPERMPD $0x1b, Y1, Y1
	RECORDS
	VPSUBD  X2, X5, X2
	VMOVDQU X2, (R8)(DX*4)
	VPSUBD  X4, X5, X5
	ADDQ    R10, DX
	SUBQ    $4, AX
	JGE     four
	MOVQ    DX, ret+48(FP)
	VZEROUPPER
	RET
