//go:build !purego

#include "textflag.h"
#include "singles256_amd64.h"

// There are eight numbers or more. The last vector overlaps the one before, but each lane's indexes still grow.
TEXT ·singleExtremesAsm(SB), NOSPLIT, $0-32
	MOVQ         singles+0(FP), SI
	MOVQ         n+8(FP), BX
	SUBQ         $8, BX
	VPBROADCASTD ·eight32(SB), Y15
	VMOVUPS      (SI), Y2
	VMOVAPS      Y2, Y3
	VMOVDQU      ·counting32(SB), Y4
	VMOVDQA      Y4, Y5
	VMOVDQA      Y4, Y6
	VMOVD        BX, X7
	VPBROADCASTD X7, Y7
	VPADDD       Y4, Y7, Y7
	XORL         AX, AX
	JMP          more

eight:
	VMOVUPS (SI)(AX*4), Y0
	VPADDD  Y15, Y6, Y6
	BETTER

more:
	ADDQ    $8, AX
	CMPQ    AX, BX
	JL      eight
	VMOVUPS (SI)(BX*4), Y0
	VMOVDQA Y7, Y6
	BETTER
	FIRST(VMINPS, Y2, Y4)
	FIRST(VMAXPS, Y3, Y5)
	VMOVD   X4, AX
	VMOVD   X5, BX
	MOVQ    AX, low+16(FP)
	MOVQ    BX, high+24(FP)
	VZEROUPPER
	RET

// HEAD takes eight fields or more. It loads into Y2 those of the first eight that whole vectors after them leave over.
#define HEAD \
	LEAQ    ·firstLanes(SB), R13 \
	MOVQ    CX, DX               \
	ANDQ    $7, DX               \
	NEGQ    DX                   \
	VMOVDQU 64(R13)(DX*4), Y2    \
	VPAND   (SI), Y2, Y2         \
	SUBQ    $8, CX

TEXT ·sumSinglesAsm(SB), NOSPLIT, $0-28
	MOVQ         singles+0(FP), SI
	MOVQ         n+8(FP), CX
	HEAD
	VPBROADCASTD ·skimConsts+0(SB), Y7
	VPAND        Y7, Y2, Y4
	VEXTRACTI128 $1, Y2, X3
	VCVTPS2PD    X2, Y2
	VCVTPS2PD    X3, Y3

eight:
	VCVTPS2PD    (SI)(CX*4), Y0
	VCVTPS2PD    16(SI)(CX*4), Y1
	VPAND        (SI)(CX*4), Y7, Y5
	VADDPD       Y0, Y2, Y2
	VADDPD       Y1, Y3, Y3
	VPMAXUD      Y5, Y4, Y4
	SUBQ         $8, CX
	JGE          eight
	VADDPD       Y3, Y2, Y2
	VEXTRACTF128 $1, Y2, X3
	VADDPD       X3, X2, X2
	VPERMILPD    $1, X2, X3
	VADDSD       X3, X2, X2
	FOLD(VPMAXUD, Y4)
	VMOVSD       X2, sum+16(FP)
	VMOVSS       X4, largest+24(FP)
	VZEROUPPER
	RET

TEXT ·sumFieldsAsm(SB), NOSPLIT, $0-24
	MOVQ    fields+0(FP), SI
	MOVQ    n+8(FP), CX
	HEAD
	VPSRAD  $16, Y2, Y3

eight:
	VMOVDQU (SI)(CX*4), Y0
	VPADDD  Y0, Y2, Y2
	VPSRAD  $16, Y0, Y0
	VPADDD  Y0, Y3, Y3
	SUBQ    $8, CX
	JGE     eight
	FOLD(VPADDD, Y2)
	FOLD(VPADDD, Y3)
	VMOVSS  X2, wrapped+16(FP)
	VMOVSS  X3, high+20(FP)
	VZEROUPPER
	RET
