//go:build !purego

#include "textflag.h"

// BELOW sets AX to how many numbers of Z0 to Z7 are below AX.
#define BELOW \
	VPBROADCASTQ AX, Z8     \
	VPCMPGTQ     Z0, Z8, K0 \
	VPCMPGTQ     Z1, Z8, K1 \
	VPCMPGTQ     Z2, Z8, K2 \
	VPCMPGTQ     Z3, Z8, K3 \
	VPCMPGTQ     Z4, Z8, K4 \
	VPCMPGTQ     Z5, Z8, K5 \
	VPCMPGTQ     Z6, Z8, K6 \
	VPCMPGTQ     Z7, Z8, K7 \
	KUNPCKBW     K0, K1, K0 \
	KUNPCKBW     K2, K3, K2 \
	KUNPCKBW     K4, K5, K4 \
	KUNPCKBW     K6, K7, K6 \
	KUNPCKWD     K0, K2, K0 \
	KUNPCKWD     K4, K6, K4 \
	KUNPCKDQ     K0, K4, K0 \
	KMOVQ        K0, AX     \
	POPCNTQ      AX, AX

TEXT ·ranks512(SB), NOSPLIT, $0-56
	MOVQ      x+0(FP), SI
	VMOVDQU64 (SI), Z0
	VMOVDQU64 64(SI), Z1
	VMOVDQU64 128(SI), Z2
	VMOVDQU64 192(SI), Z3
	VMOVDQU64 256(SI), Z4
	VMOVDQU64 320(SI), Z5
	VMOVDQU64 384(SI), Z6
	VMOVDQU64 448(SI), Z7
	MOVQ      a+8(FP), AX
	BELOW
	MOVQ      AX, belowA+32(FP)
	MOVQ      b+16(FP), AX
	BELOW
	MOVQ      AX, belowB+40(FP)
	MOVQ      c+24(FP), AX
	BELOW
	MOVQ      AX, belowC+48(FP)
	VZEROUPPER
	RET

TEXT ·accumulate512(SB), NOSPLIT, $0-16
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), CX
	MOVL         $7, AX
	VPBROADCASTQ AX, Z7
	VPXORQ       Z6, Z6, Z6
	VPXORQ       Z5, Z5, Z5 // the sum so far

eight:
	VMOVDQU64 (SI), Z0
	VALIGNQ   $7, Z6, Z0, Z1
	VPADDQ    Z1, Z0, Z0
	VALIGNQ   $6, Z6, Z0, Z1
	VPADDQ    Z1, Z0, Z0
	VALIGNQ   $4, Z6, Z0, Z1
	VPADDQ    Z1, Z0, Z0
	VPERMQ    Z0, Z7, Z1
	VPADDQ    Z5, Z0, Z0
	VPADDQ    Z1, Z5, Z5
	VMOVDQU64 Z0, (SI)
	ADDQ      $64, SI
	SUBQ      $8, CX
	JG        eight
	VZEROUPPER
	RET
