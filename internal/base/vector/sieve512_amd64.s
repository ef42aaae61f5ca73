//go:build !purego

#include "textflag.h"

// Z1 has the sum of all the numbers so far in each lane.
TEXT ·accumulate512(SB), NOSPLIT, $0-16
	MOVQ         x+0(FP), SI
	MOVQ         n+8(FP), CX
	VPXORQ       Z1, Z1, Z1
	VPXORQ       Z2, Z2, Z2
	MOVL         $7, AX
	VPBROADCASTQ AX, Z3

eight:
	VMOVDQU64 (SI), Z0
	VALIGNQ   $7, Z2, Z0, Z4
	VPADDQ    Z4, Z0, Z0
	VALIGNQ   $6, Z2, Z0, Z4
	VPADDQ    Z4, Z0, Z0
	VALIGNQ   $4, Z2, Z0, Z4
	VPADDQ    Z4, Z0, Z0
	VPADDQ    Z1, Z0, Z0
	VPERMQ    Z0, Z3, Z1
	VMOVDQU64 Z0, (SI)
	ADDQ      $64, SI
	SUBQ      $8, CX
	JG        eight
	VZEROUPPER
	RET
