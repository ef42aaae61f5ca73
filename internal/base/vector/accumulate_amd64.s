//go:build !purego

#include "textflag.h"

// These routines transpose a block so that each lane has eight neighbours, one in each of eight vectors. A running sum
// then needs only one sum across the lanes. The frame holds, for each pass, the total of the blocks before.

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

// CLEAR_TOTALS sets DI to the frame's first aligned 64 bytes, zeroes DX totals from there, and sets DX to their end.
#define CLEAR_TOTALS(zero, size) \
	LEAQ    63(SP), DI \
	ANDQ    $-64, DI   \
	MOVQ    DI, AX     \
clear:                 \
	VMOVUPD zero, (AX) \
	ADDQ    size, AX   \
	DECQ    DX         \
	JG      clear      \
	MOVQ    AX, DX

#define INTERLEAVE(a, b, low, high) \
	VPUNPCKLQDQ b, a, low \
	VPUNPCKHQDQ b, a, high

#define QUARTERS(a, b, even, odd) \
	VSHUFI64X2 $0x88, b, a, even \
	VSHUFI64X2 $0xdd, b, a, odd

// TRANSPOSE8 turns Z0 to Z7, by way of Z8 to Z23.
#define TRANSPOSE8 \
	INTERLEAVE(Z0, Z1, Z8, Z9)   \
	INTERLEAVE(Z2, Z3, Z10, Z11) \
	INTERLEAVE(Z4, Z5, Z12, Z13) \
	INTERLEAVE(Z6, Z7, Z14, Z15) \
	QUARTERS(Z8, Z10, Z16, Z18)  \
	QUARTERS(Z9, Z11, Z17, Z19)  \
	QUARTERS(Z12, Z14, Z20, Z22) \
	QUARTERS(Z13, Z15, Z21, Z23) \
	QUARTERS(Z16, Z20, Z0, Z4)   \
	QUARTERS(Z17, Z21, Z1, Z5)   \
	QUARTERS(Z18, Z22, Z2, Z6)   \
	QUARTERS(Z19, Z23, Z3, Z7)

TEXT ·accumulateBlocks512(SB), NOSPLIT, $576-24
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), CX
	MOVQ         passes+16(FP), DX
	VPXORQ       Z24, Z24, Z24
	MOVL         $7, AX
	VPBROADCASTQ AX, Z25
	CLEAR_TOTALS(Z24, $64)

block:
	VMOVDQU64 (SI), Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3
	VMOVDQU64 256(SI), Z4
	VMOVDQU64 320(SI), Z5
	VMOVDQU64 384(SI), Z6
	VMOVDQU64 448(SI), Z7
	TRANSPOSE8
	MOVQ      DI, AX

pass:
	DOWN(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	VALIGNQ   $7, Z24, Z7, Z8
	VPADDQ    Z8, Z7, Z9
	VALIGNQ   $6, Z24, Z9, Z8
	VPADDQ    Z8, Z9, Z9
	VALIGNQ   $4, Z24, Z9, Z8
	VPADDQ    (AX), Z9, Z9
	VPADDQ    Z8, Z9, Z9
	VPERMQ    Z9, Z25, Z8
	VMOVDQA64 Z8, (AX)
	VPSUBQ    Z7, Z9, Z9
	ADD_TO_ALL(Z9, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ADDQ      $64, AX
	CMPQ      AX, DX
	JB        pass

	TRANSPOSE8
	VMOVDQU64 Z0, (SI)
	VMOVDQU64 Z1, 64(SI)
	VMOVDQU64 Z2, 128(SI)
	VMOVDQU64 Z3, 192(SI)
	VMOVDQU64 Z4, 256(SI)
	VMOVDQU64 Z5, 320(SI)
	VMOVDQU64 Z6, 384(SI)
	VMOVDQU64 Z7, 448(SI)
	ADDQ      $512, SI
	SUBQ      $64, CX
	JG        block
	VZEROUPPER
	RET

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

TEXT ·accumulateBlocks256(SB), NOSPLIT, $320-24
	MOVQ  x+0(FP), SI
	MOVQ  n+8(FP), CX
	MOVQ  passes+16(FP), DX
	VPXOR X10, X10, X10
	CLEAR_TOTALS(Y10, $32)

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
