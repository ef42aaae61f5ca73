//go:build !purego

#include "go_asm.h"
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

// A whole number under 2^52 becomes a float by taking the place of the fraction of 2^52.
TEXT ·elapsedAsm(SB), NOSPLIT, $0-32
	MOVQ         dst+0(FP), DI
	MOVQ         t+8(FP), SI
	MOVQ         n+16(FP), CX
	VPBROADCASTQ origin+24(FP), Y7
	SPREAD($0x4330000000000000, X6, Y6)
	VPSUBQ       Y7, Y6, Y7
	XORL         AX, AX

four:
	VPADDQ  (SI)(AX*8), Y7, Y0
	VSUBPD  Y6, Y0, Y0
	VMOVUPD Y0, (DI)(AX*8)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JL      four
	VZEROUPPER
	RET

// FOLD combines the four lanes of a vector into a result.
#define FOLD(op, x, y, result) \
	VEXTRACTF128 $1, y, X14 \
	op           X14, x, x  \
	VPERMILPD    $1, x, X14 \
	op           X14, x, x  \
	VMOVSD       x, result

// NO_RANGE sets Y8 and Y9 to the least and greatest of no numbers.
#define NO_RANGE \
	SPREAD($0x7ff0000000000000, X8, Y8) \
	SPREAD($0xfff0000000000000, X9, Y9)

#define WIDEN(y, low, high) \
	VMINPD y, low, low \
	VMAXPD y, high, high

TEXT ·heightsAsm(SB), NOSPLIT, $0-72
	MOVQ         x+0(FP), SI
	MOVQ         y+8(FP), DI
	MOVQ         n+16(FP), CX
	VBROADCASTSD slopeA+24(FP), Y6
	VBROADCASTSD slopeB+32(FP), Y7
	NO_RANGE
	VMOVAPD      Y8, Y10
	VMOVAPD      Y9, Y11
	XORL         AX, AX

four:
	VMOVUPD (SI)(AX*8), Y0
	VMOVUPD (DI)(AX*8), Y1
	VMULPD  Y0, Y6, Y2
	VMULPD  Y0, Y7, Y3
	VSUBPD  Y2, Y1, Y2
	VSUBPD  Y3, Y1, Y3
	WIDEN(Y2, Y8, Y9)
	WIDEN(Y3, Y10, Y11)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JL      four
	FOLD(VMINPD, X8, Y8, lowA+40(FP))
	FOLD(VMAXPD, X9, Y9, highA+48(FP))
	FOLD(VMINPD, X10, Y10, lowB+56(FP))
	FOLD(VMAXPD, X11, Y11, highB+64(FP))
	VZEROUPPER
	RET

TEXT ·tallyAsm(SB), NOSPLIT, $0-64
	MOVQ         x+0(FP), SI
	MOVQ         y+8(FP), DI
	MOVQ         n+16(FP), CX
	VBROADCASTSD slope+24(FP), Y6
	VBROADCASTSD (SI), Y12
	VBROADCASTSD (DI), Y13
	SPREAD($0xfffffffffff00000, X5, Y5)
	SPREAD($4, X4, Y4)
	VMOVDQU      places<>(SB), Y3
	NO_RANGE
	VPXOR        Y10, Y10, Y10
	VPXOR        Y11, Y11, Y11
	XORL         AX, AX

four:
	VMOVUPD (SI)(AX*8), Y0
	VMOVUPD (DI)(AX*8), Y1
	VADDPD  Y0, Y10, Y10
	VADDPD  Y1, Y11, Y11
	VSUBPD  Y12, Y0, Y0
	VSUBPD  Y13, Y1, Y1
	VMULPD  Y6, Y0, Y0
	VSUBPD  Y0, Y1, Y1
	VPAND   Y5, Y1, Y1
	VPOR    Y3, Y1, Y1
	WIDEN(Y1, Y8, Y9)
	VPSUBQ  Y4, Y3, Y3
	ADDQ    $4, AX
	CMPQ    AX, CX
	JL      four
	FOLD(VADDPD, X10, Y10, sumX+32(FP))
	FOLD(VADDPD, X11, Y11, sumY+40(FP))
	FOLD(VMINPD, X8, Y8, low+48(FP))
	FOLD(VMAXPD, X9, Y9, high+56(FP))
	VZEROUPPER
	RET

TEXT ·shiftAsm(SB), NOSPLIT, $0-64
	MOVQ         dst+0(FP), DI
	MOVQ         v+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD scale+24(FP), Y6
	VBROADCASTSD base+32(FP), Y7
	NO_RANGE
	VPXOR        Y10, Y10, Y10
	XORL         AX, AX

four:
	VMULPD  (SI)(AX*8), Y6, Y0
	VSUBPD  Y7, Y0, Y0
	VMOVUPD Y0, (DI)(AX*8)
	VADDPD  Y0, Y10, Y10
	WIDEN(Y0, Y8, Y9)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JL      four
	FOLD(VADDPD, X10, Y10, sum+40(FP))
	FOLD(VMINPD, X8, Y8, low+48(FP))
	FOLD(VMAXPD, X9, Y9, high+56(FP))
	VZEROUPPER
	RET

DATA oneToFour<>+0(SB)/8, $1.0
DATA oneToFour<>+8(SB)/8, $2.0
DATA oneToFour<>+16(SB)/8, $3.0
DATA oneToFour<>+24(SB)/8, $4.0
GLOBL oneToFour<>(SB), RODATA|NOPTR, $32

// Y3 counts the numbers so far, Y4 is the sum of the vectors before, and Y5 the worst miss.
TEXT ·missAsm(SB), NOSPLIT, $0-40
	MOVQ         p+0(FP), AX
	MOVQ         x+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD each+24(FP), Y6
	VBROADCASTSD Parabola_Base(AX), Y7
	VBROADCASTSD Parabola_Size(AX), Y8
	VBROADCASTSD Parabola_Bend(AX), Y9
	VBROADCASTSD Parabola_Scale(AX), Y10
	VBROADCASTSD oneToFour<>(SB), Y11
	VBROADCASTSD oneToFour<>+24(SB), Y12
	SPREAD($0x7fffffffffffffff, X13, Y13)
	VMOVUPD      oneToFour<>(SB), Y3
	VPXOR        Y4, Y4, Y4
	VPXOR        Y5, Y5, Y5
	VPXOR        Y14, Y14, Y14
	XORL         AX, AX

four:
	VMOVUPD    (SI)(AX*8), Y0
	VPERMPD    $0x90, Y0, Y1
	VBLENDPD   $1, Y14, Y1, Y1
	VADDPD     Y1, Y0, Y0
	VPERM2F128 $0x08, Y0, Y0, Y1
	VADDPD     Y1, Y0, Y0
	VPERMPD    $0xff, Y0, Y1
	VADDPD     Y4, Y0, Y0
	VADDPD     Y1, Y4, Y4
	VMULPD     Y10, Y0, Y0
	VADDPD     Y7, Y0, Y0
	VMULPD     Y6, Y3, Y1
	VSUBPD     Y11, Y1, Y2
	VMULPD     Y9, Y2, Y2
	VADDPD     Y8, Y2, Y2
	VMULPD     Y1, Y2, Y2
	VSUBPD     Y2, Y0, Y0
	VPAND      Y13, Y0, Y0
	VMAXPD     Y0, Y5, Y5
	VADDPD     Y12, Y3, Y3
	ADDQ       $4, AX
	CMPQ       AX, CX
	JL         four
	FOLD(VMAXPD, X5, Y5, ret+32(FP))
	VZEROUPPER
	RET
