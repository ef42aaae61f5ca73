//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// LANES sets K1 to the first CX lanes, or all eight.
#define LANES \
	MOVQ    $8, DX     \
	CMPQ    CX, DX     \
	CMOVQLT CX, DX     \
	MOVL    $0xff, R8  \
	BZHIL   DX, R8, R8 \
	KMOVB   R8, K1

// REDUCE combines the eight lanes of z into the first of x.
#define REDUCE(op, z, x, result) \
	VALIGNQ $4, z, z, Z15 \
	op      Z15, z, z     \
	VALIGNQ $2, z, z, Z15 \
	op      Z15, z, z     \
	VALIGNQ $1, z, z, Z15 \
	op      Z15, z, z     \
	VMOVQ   x, result

// SCATTER stores the eight fields in z.
#define SCATTER(z, to) \
	VPSLLVQ   scatter_shift(BX), z, z \
	VPERMB.Z  z, Z12, K4, Z2          \
	VPERMB.Z  z, Z13, K5, Z3          \
	VPORQ     Z2, Z3, Z2              \
	VMOVDQU64 Z2, to

TEXT ·packGroup512(SB), NOSPLIT, $0-32
	MOVQ    dst+0(FP), DI
	MOVQ    fields+8(FP), SI
	MOVQ    width+16(FP), CX
	MOVQ    s+24(FP), BX
	CMPQ    CX, $8
	JGE     wide
	MOVQ    scatter_narrow(BX), BX
	VMOVDQU64 (SI), Z0
	VPMOVDB Z0, X0
	VMOVQ   X0, AX
	VPEXTRQ $1, X0, DX
	PEXTQ   BX, AX, AX
	PEXTQ   BX, DX, DX
	MOVQ    AX, (DI)
	MOVQ    DX, (DI)(CX*1)
	VZEROUPPER
	RET

wide:
	MOVQ         $-1, AX
	BZHIQ        CX, AX, AX
	VPBROADCASTQ AX, Z4
	VMOVDQU64    scatter_from(BX), Z12
	VMOVDQU64    (scatter_from+64)(BX), Z13
	KMOVQ        scatter_filled(BX), K4
	KMOVQ        (scatter_filled+8)(BX), K5
	VPMOVZXDQ    (SI), Z0
	VPMOVZXDQ    32(SI), Z1
	VPANDQ       Z4, Z0, Z0
	VPANDQ       Z4, Z1, Z1
	SCATTER(Z0, (DI))
	SCATTER(Z1, (DI)(CX*1))
	VZEROUPPER
	RET

TEXT ·quotientsAsm(SB), NOSPLIT, $0-64
	MOVQ         m+0(FP), AX
	MOVQ         dst+8(FP), DI
	MOVQ         x+16(FP), SI
	MOVQ         n+24(FP), CX
	VPBROADCASTQ Multiples_First(AX), Z8
	VPBROADCASTQ Multiples_Slope(AX), Z9
	VPBROADCASTQ (Multiples_Divisor+Divisor_inverse)(AX), Z10
	VPBROADCASTQ (Multiples_Divisor+Divisor_twos)(AX), Z11
	VPMULLQ      ·counting(SB), Z9, Z7
	VPSLLQ       $3, Z9, Z9
	VPXOR        X0, X0, X0
	VPXOR        X1, X1, X1
	VPXOR        X2, X2, X2
	VPXOR        X3, X3, X3

loop:
	LANES
	VMOVDQU64.Z (SI), K1, Z4
	VPSUBQ      Z8, Z4, Z4
	VPSRAVQ     Z11, Z4, Z4
	VPMULLQ     Z10, Z4, Z4
	VMOVDQU64   Z4, K1, (DI)
	VPSUBQ      Z7, Z4, Z5
	VPADDQ      Z9, Z7, Z7
	VPMINSQ     Z4, Z0, K1, Z0
	VPMAXSQ     Z4, Z1, K1, Z1
	VPMINSQ     Z5, Z2, K1, Z2
	VPMAXSQ     Z5, Z3, K1, Z3
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $8, CX
	JG          loop
	REDUCE(VPMINSQ, Z0, X0, low+32(FP))
	REDUCE(VPMAXSQ, Z1, X1, high+40(FP))
	REDUCE(VPMINSQ, Z2, X2, lowSloped+48(FP))
	REDUCE(VPMAXSQ, Z3, X3, highSloped+56(FP))
	VZEROUPPER
	RET

// SPREAD cuts the numbers in a and b, and stores the least and the greatest of them. K2 is the odd lanes.
#define SPREAD(a, b, to) \
	VPSLLVQ     Z11, a, a      \
	VPSLLVQ     Z11, b, b      \
	VPSRAVQ     Z11, a, a      \
	VPSRAVQ     Z11, b, b      \
	VPMINSQ     a, b, Z14      \
	VPMAXSQ     a, b, Z15      \
	VPUNPCKLQDQ Z15, Z14, a    \
	VPUNPCKHQDQ Z15, Z14, b    \
	VPMINSQ     a, b, Z14      \
	VPMAXSQ     a, b, K2, Z14  \
	VALIGNQ     $4, Z14, Z14, b \
	VPMINSQ     Z14, b, a      \
	VPMAXSQ     Z14, b, K2, a  \
	VALIGNQ     $2, a, a, b    \
	VPMINSQ     a, b, Z14      \
	VPMAXSQ     a, b, K2, Z14  \
	VMOVDQU     X14, (to)      \
	ADDQ        $16, to

TEXT ·groupSpreadsAsm(SB), NOSPLIT, $0-56
	MOVQ         offsets+0(FP), DI
	MOVQ         steps+8(FP), DX
	MOVQ         x+16(FP), SI
	MOVQ         groups+24(FP), CX
	VPBROADCASTQ slope+32(FP), Z9
	VPBROADCASTQ last+40(FP), Z1
	VPBROADCASTQ cut+48(FP), Z11
	VPMULLQ      ·counting(SB), Z9, Z7
	VPSLLQ       $3, Z9, Z9
	MOVL         $0xaa, AX
	KMOVB        AX, K2

loop:
	VMOVDQU64 (SI), Z0
	VALIGNQ   $7, Z1, Z0, Z2
	VMOVDQU64 64(SI), Z1
	VALIGNQ   $7, Z0, Z1, Z3
	VPSUBQ    Z2, Z0, Z2
	VPSUBQ    Z3, Z1, Z3
	VPSUBQ    Z7, Z0, Z4
	VPADDQ    Z9, Z7, Z7
	VPSUBQ    Z7, Z1, Z5
	VPADDQ    Z9, Z7, Z7
	SPREAD(Z4, Z5, DI)
	SPREAD(Z2, Z3, DX)
	ADDQ      $128, SI
	DECQ      CX
	JNZ       loop
	VZEROUPPER
	RET
