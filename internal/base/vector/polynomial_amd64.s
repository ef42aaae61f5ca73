//go:build !purego

#include "textflag.h"

// EACH does something to eight vectors of a size in bytes.
#define EACH(do, size, spare, a, b, c, d, e, f, g, h) \
	do(0*size, spare, a) \
	do(1*size, spare, b) \
	do(2*size, spare, c) \
	do(3*size, spare, d) \
	do(4*size, spare, e) \
	do(5*size, spare, f) \
	do(6*size, spare, g) \
	do(7*size, spare, h)

#define BEGIN(at, spare, x) VMOVAPD spare, x
#define HORNER(at, spare, x) VFMADD132PD (at)(R8), spare, x

#define FINISH(at, spare, x) \
	VPMOVSXDQ (at/2)(SI), spare \
	VPADDQ    spare, x, x       \
	VMOVUPD   x, (at)(DI)

#define POLYNOMIAL(size, spare, a, b, c, d, e, f, g, h) \
vectors:                                               \
	VBROADCASTSD (R9), spare                           \
	EACH(BEGIN, size, spare, a, b, c, d, e, f, g, h)   \
	MOVL         $1, AX                                \
	JMP          more                                  \
term:                                                  \
	VBROADCASTSD (R9)(AX*8), spare                     \
	EACH(HORNER, size, spare, a, b, c, d, e, f, g, h)  \
	INCQ         AX                                    \
more:                                                  \
	CMPQ         AX, R10                               \
	JL           term                                  \
	EACH(FINISH, size, spare, a, b, c, d, e, f, g, h)  \
	ADDQ         $(8*size), DI                         \
	ADDQ         $(8*size), R8                         \
	ADDQ         $(4*size), SI                         \
	SUBQ         $size, CX                             \
	JG           vectors                               \
	VZEROUPPER

TEXT ·polynomial256(SB), NOSPLIT, $0-48
	MOVQ dst+0(FP), DI
	MOVQ offsets+8(FP), SI
	MOVQ u+16(FP), R8
	MOVQ n+24(FP), CX
	MOVQ terms+32(FP), R9
	MOVQ count+40(FP), R10
	POLYNOMIAL(32, Y8, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	RET

TEXT ·polynomial512(SB), NOSPLIT, $0-48
	MOVQ dst+0(FP), DI
	MOVQ offsets+8(FP), SI
	MOVQ u+16(FP), R8
	MOVQ n+24(FP), CX
	MOVQ terms+32(FP), R9
	MOVQ count+40(FP), R10
	POLYNOMIAL(64, Z8, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	RET
