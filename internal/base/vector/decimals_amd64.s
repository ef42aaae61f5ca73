//go:build !purego

#include "textflag.h"

// fromDecimalsAsm returns the start of the first four integers that do not all lie in [-2^51, 2^51), or n, which is a positive
// multiple of four. Such an integer, added to the bits of 1.5 × 2^52, gives the float that is their sum.
TEXT ·fromDecimalsAsm(SB), NOSPLIT, $0-40
	MOVQ         dst+0(FP), DI
	MOVQ         integers+8(FP), SI
	MOVQ         n+16(FP), CX
	VBROADCASTSD divisor+24(FP), Y4
	MOVQ         $0x4338000000000000, AX
	VMOVQ        AX, X5
	VPBROADCASTQ X5, Y5
	XORQ         AX, AX

loop:
	VPADDQ  (SI)(AX*8), Y5, Y0
	VPXOR   Y5, Y0, Y1
	VPSRLQ  $52, Y1, Y1 // not zero if the exponent has changed
	VPTEST  Y1, Y1
	JNE     done
	VSUBPD  Y5, Y0, Y0
	VDIVPD  Y4, Y0, Y0
	VMOVUPD Y0, (DI)(AX*8)
	ADDQ    $4, AX
	CMPQ    AX, CX
	JLT     loop

done:
	MOVQ AX, ret+32(FP)
	VZEROUPPER
	RET
