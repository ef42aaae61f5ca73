//go:build !purego

#include "textflag.h"

// DOWN makes each of the vectors the sum of those up to it.
#define DOWN(a, b, c, d, e, f, g, h) \
	VPADDQ a, b, b \
	VPADDQ b, c, c \
	VPADDQ c, d, d \
	VPADDQ d, e, e \
	VPADDQ e, f, f \
	VPADDQ f, g, g \
	VPADDQ g, h, h

#define ADD_TO_ALL(x, a, b, c, d, e, f, g, h) \
	VPADDQ x, a, a \
	VPADDQ x, b, b \
	VPADDQ x, c, c \
	VPADDQ x, d, d \
	VPADDQ x, e, e \
	VPADDQ x, f, f \
	VPADDQ x, g, g \
	VPADDQ x, h, h

#define INTERLEAVE(a, b, low, high) \
	VPUNPCKLQDQ b, a, low \
	VPUNPCKHQDQ b, a, high

// LOAD_PAIR loads two neighbours of each of four lanes, and STORE_PAIR puts them back.
#define LOAD_PAIR(at, a, b) \
	VMOVDQU     (at)(SI), X8             \
	VMOVDQU     (at+64)(SI), X9          \
	VINSERTI128 $1, (at+128)(SI), Y8, Y8 \
	VINSERTI128 $1, (at+192)(SI), Y9, Y9 \
	INTERLEAVE(Y8, Y9, a, b)

#define STORE_PAIR(at, a, b) \
	INTERLEAVE(a, b, Y8, Y9)          \
	VMOVDQU      X8, (at)(SI)         \
	VMOVDQU      X9, (at+64)(SI)      \
	VEXTRACTI128 $1, Y8, (at+128)(SI) \
	VEXTRACTI128 $1, Y9, (at+192)(SI)

// accumulateBlocksAsm transposes 32 numbers so that each lane has eight neighbours, one in each of eight vectors. A
// running sum then needs only one sum across the lanes. From DI to DX is, for each pass, the total of the blocks before.
TEXT ·accumulateBlocksAsm(SB), NOSPLIT, $288-24
	MOVQ  x+0(FP), SI
	MOVQ  n+8(FP), CX
	MOVQ  passes+16(FP), DX
	VPXOR X10, X10, X10
	LEAQ  31(SP), DI
	ANDQ  $-32, DI
	MOVQ  DI, AX

clear:
	VMOVDQA Y10, (AX)
	ADDQ    $32, AX
	DECQ    DX
	JG      clear
	MOVQ    AX, DX

block:
	LOAD_PAIR(0, Y0, Y1)
	LOAD_PAIR(16, Y2, Y3)
	LOAD_PAIR(32, Y4, Y5)
	LOAD_PAIR(48, Y6, Y7)
	MOVQ DI, AX

pass:
	DOWN(Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	VPSLLDQ  $8, Y7, Y8
	VPADDQ   Y8, Y7, Y9
	VPERMQ   $0x55, Y9, Y8
	VPBLENDD $0x0f, Y10, Y8, Y8
	VPADDQ   (AX), Y9, Y9
	VPADDQ   Y8, Y9, Y9
	VPERMQ   $0xff, Y9, Y8
	VMOVDQA  Y8, (AX)
	VPSUBQ   Y7, Y9, Y9
	ADD_TO_ALL(Y9, Y0, Y1, Y2, Y3, Y4, Y5, Y6, Y7)
	ADDQ     $32, AX
	CMPQ     AX, DX
	JB       pass

	STORE_PAIR(0, Y0, Y1)
	STORE_PAIR(16, Y2, Y3)
	STORE_PAIR(32, Y4, Y5)
	STORE_PAIR(48, Y6, Y7)
	ADDQ $256, SI
	SUBQ $32, CX
	JG   block
	VZEROUPPER
	RET
